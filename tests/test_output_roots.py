"""The identities of output roots. tests/cases/exports has machines that see different storage."""

import json
import shutil

import pytest
from cluster_fixture import Cluster
from http_client import Api
from s3_fixture import BUCKET, Minio, node_environment

FOLDERS = ["emptied", "raced", "http", "outer", "outer/inner", "link"]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    top = tmp_path_factory.mktemp("roots")
    (top / "real").mkdir()
    (top / "link").symlink_to(top / "real")
    roots = [f"--output-root={root}" for root in [f"s3://{BUCKET}/out", *(top / name for name in FOLDERS)]]
    with Minio(top / "minio") as minio:
        with Cluster(top, nodes=4, env=node_environment(minio.endpoint), options=roots) as cluster:
            cluster.run("submit", "t", stdin=b"b\na\n")
            yield cluster, top, minio


def identities(cluster):
    listed = json.loads(cluster.run("output-root", "list", "--json").stdout)["output_roots"]
    return {one["root"].rstrip("/"): one["identity"] for one in listed}


def marks(folder):
    return [path.name for path in folder.glob(".prefixsort-id-*")]


def check_waits_for_the_operator(cluster, root):
    refused = cluster.run("export", "t", f"{root}/second", "--shared", check=False)
    assert refused.returncode == 1 and f"prefixsort output-root set {root}" in refused.stderr.decode()
    assert b"4 of 4 nodes" in cluster.run("output-root", "set", root).stderr
    cluster.run("export", "t", f"{root}/second", "--shared")


def test_a_folder_that_was_removed_waits_for_the_operator_even_under_a_new_leader(site):
    cluster, top, _ = site
    cluster.run("export", "t", top / "emptied/first", "--shared")
    shutil.rmtree(top / "emptied")
    cluster.restart(cluster.leader())
    check_waits_for_the_operator(cluster, top / "emptied")
    assert (top / "emptied/second/part-00000.txt").read_bytes() == b"a\nb\n"


def test_a_bucket_that_was_emptied_waits_for_the_operator(site):
    cluster, _, minio = site
    cluster.run("export", "t", f"s3a://{BUCKET}/out/first")
    assert minio.keys("out/.prefixsort") == ["out/" + identities(cluster)[f"s3://{BUCKET}/out"]]
    for key in minio.keys("out/"):
        minio.client.delete_object(Bucket=BUCKET, Key=key)
    check_waits_for_the_operator(cluster, f"s3://{BUCKET}/out")
    assert minio.get("out/second/part-00000.txt") == b"a\nb\n"


def test_first_exports_at_once_give_a_root_one_identity(site):
    cluster, top, _ = site
    clients = [cluster.start("export", "t", top / f"raced/{number}", "--shared") for number in range(8)]
    assert [client.stderr.read() for client in clients if client.wait(120) != 0] == []
    assert marks(top / "raced") == [identities(cluster)[str(top / "raced")]]


def test_a_target_belongs_to_the_innermost_root_that_it_leads_to(site):
    cluster, top, _ = site
    for name in ["outer/inner", "link"]:
        cluster.run("export", "t", top / name / "2027/01", "--shared")
        assert marks(top / name) == [identities(cluster)[str(top / name)]]
    assert not marks(top / "outer")


def test_a_root_is_named_over_http(site):
    cluster, top, _ = site
    api, root = Api(cluster), str(top / "http")
    named = api.call("POST", "/v1/output-roots", {"root": root, "node": "n2"})
    assert named.pop("nodes") == ["n0", "n1", "n2", "n3"] and marks(top / "http") == [named["identity"]]
    for body, word in [
        ({}, "absolute"),
        ({"root": str(top)}, "outside"),
        ({"root": f"{root}/.."}, "outside"),
        ({"root": root, "node": "n9"}, "n9"),
        ({"root": root, "node": ""}, "empty"),
        ({"root": root, "nodes": "n1"}, "nodes"),
    ]:
        assert word in api.call("POST", "/v1/output-roots", body, status=400)["error"]
    assert named in api.get("/v1/output-roots")["output_roots"] and not marks(top)
    assert named["identity"] in cluster.run("output-root", "list").stdout.decode()

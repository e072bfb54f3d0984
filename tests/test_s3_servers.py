"""Reading, exporting and backing up work on real servers other than MinIO."""

import gzip
import threading

import pytest
import s3_servers
from cluster_fixture import Cluster, run
from s3_fixture import BUCKET, node_environment
from sorted_keys import read, submit

ROOTS = ["--input-root", f"s3://{BUCKET}", "--output-root", f"s3://{BUCKET}/out"]


def write_keys(cluster, secret=s3_servers.SECRET_KEY):
    text = f"[default]\naws_access_key_id = {s3_servers.ACCESS_KEY}\naws_secret_access_key = {secret}\n"
    (cluster.inputs.parent / "credentials").write_text(text)


@pytest.fixture(scope="module", params=["garage", "rclone"])
def s3(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    with getattr(s3_servers, request.param)(tmp_path_factory.mktemp(request.param)) as (endpoint, client):
        env = node_environment(endpoint, AWS_ACCESS_KEY_ID="", AWS_SECRET_ACCESS_KEY="")
        env |= {"AWS_SHARED_CREDENTIALS_FILE": str(folder / "credentials")}
        with Cluster(folder, env=env, options=ROOTS) as cluster:
            write_keys(cluster)
            yield cluster, client


def objects_under(client, prefix):
    keys = [one["Key"] for one in client.list_objects_v2(Bucket=BUCKET, Prefix=prefix).get("Contents", [])]
    return {
        key.removeprefix(prefix): client.get_object(Bucket=BUCKET, Key=key)["Body"].read() for key in keys
    }


def test_small_large_and_packed_objects_are_read(s3):
    cluster, client = s3
    large = run("gen", "urls", "--bytes", "20M").stdout
    for key, body in {
        "a b+c/small": b"b\na\n",
        "d/large": large,
        "d/packed.gz": gzip.compress(b"c\n"),
    }.items():
        client.put_object(Bucket=BUCKET, Key=f"in/{key}", Body=body)
    submit(cluster, "read", "--shared", f"s3://{BUCKET}/in/*/*")
    same = read(cluster, "read") == sorted([*large.splitlines(), b"a", b"b", b"c"])
    assert same


def test_an_export_has_its_empty_parts_and_its_marker(s3):
    cluster, client = s3
    submit(cluster, "few", keys=[b"a", b"b"])
    cluster.run("export", "few", f"s3://{BUCKET}/out/few keys", "--parts", 4)
    found = objects_under(client, "out/few keys/")
    parts = [found[f"part-{number:05}.txt"] for number in range(4)]
    assert (b"".join(parts), found["_SUCCESS"]) == (b"a\nb\n", b"")
    assert objects_under(client, "out/.few keys") == {}
    assert cluster.run("export", "few", f"s3://{BUCKET}/out/few keys", check=False).returncode == 1


def test_a_backup_is_restored(s3):
    cluster, _ = s3
    submit(cluster, "saved", keys=[b"a", b"b"])
    cluster.run("backup", "saved", f"s3://{BUCKET}/out/saved")
    cluster.run("restore", "restored", f"s3://{BUCKET}/out/saved")
    assert read(cluster, "restored") == [b"a", b"b"]


def test_a_job_waits_for_keys_that_are_half_renewed(s3):
    cluster, client = s3
    client.put_object(Bucket=BUCKET, Key="renewed", Body=b"key\n")
    write_keys(cluster, secret="3" * 64)
    threading.Timer(3, write_keys, [cluster]).start()
    submit(cluster, "renewed", "--shared", f"s3://{BUCKET}/renewed")
    assert read(cluster, "renewed") == [b"key"]

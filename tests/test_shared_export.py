"""Exports that the nodes write, to a shared folder or a real S3 server, against the client's own."""

import gzip
import itertools
import os
import shutil
import signal
import threading
import zlib
from pathlib import Path

import pytest
from cluster_fixture import Cluster, freeze_when, run
from s3_fixture import BUCKET, Minio, Proxy, node_environment

ROOT = f"s3://{BUCKET}/out"
ID_FILE = ".prefixsort-export"


class Setting:
    """A cluster with the table "keys", which may export under `folder` and ROOT."""

    def __init__(self, cluster, proxy, folder):
        self.cluster, self.proxy, self.minio, self.folder = cluster, proxy, proxy.minio, folder
        keys = run("gen", "cdx", "--bytes", "24M").stdout
        cluster.run("submit", "keys", "--part-size", "1M", "--mirror", "before-commit", stdin=keys)

    def target(self, kind, name):
        return [f"{ROOT}/{name}"] if kind == "s3" else [self.folder / name, "--shared"]

    def files(self, kind, name):
        if kind == "s3":
            return {key.split("/")[-1]: self.minio.get(key) for key in self.minio.keys(f"out/{name}/")}
        return {path.name: path.read_bytes() for path in (self.folder / name).glob("*")}

    def drafts(self, kind, name):
        drafts = f".{name}.prefixsort-drafts"
        if kind == "s3":
            return self.minio.keys(f"out/{drafts}/")
        return list(self.folder.glob(f"{drafts}/*/*/*"))

    def finished_parts(self, kind, name):
        return sum(str(path).endswith(".totals") for path in self.drafts(kind, name))

    def check(self, kind, name, *options, drafts_may_stay=False):
        """The export is whole, and its draft is gone."""
        self.cluster.run("export", "keys", self.folder / f"{name}-model", *options)
        expected = self.files("folder", f"{name}-model") | ({"_SUCCESS": b""} if kind == "s3" else {})
        shutil.rmtree(self.folder / f"{name}-model")
        found = self.files(kind, name)
        assert found.pop(ID_FILE)
        assert sorted(found) == sorted(expected)
        assert [file for file in expected if found[file] != expected[file]] == []
        assert drafts_may_stay or not self.drafts(kind, name)


@pytest.fixture(scope="module")
def setting(tmp_path_factory):
    folder = tmp_path_factory.mktemp("export")
    roots = ["--output-root", ROOT, "--output-root", folder / "out"]
    with Minio(folder / "minio") as minio, Proxy(minio) as proxy:
        with Cluster(folder, nodes=5, env=node_environment(proxy.endpoint), options=roots) as cluster:
            yield Setting(cluster, proxy, folder / "out")


@pytest.fixture
def site(setting):
    setting.proxy.reset()
    setting.cluster.up()
    return setting


both_kinds = pytest.mark.parametrize("kind", ["folder", "s3"])


def failure(site, *words):
    done = site.cluster.run("export", *words, check=False)
    assert done.returncode != 0
    return done.stderr.decode()


@both_kinds
@pytest.mark.parametrize("form", ["text", "gzip", "zstd", "zipnum"])
def test_all_nodes_write_what_a_client_would(site, kind, form):
    target = site.target(kind, form)
    site.cluster.run("export", "keys", *target, "--format", form)
    site.check(kind, form, "--format", form)
    assert all(f" of {target[0]}" in site.cluster.log(f"n{node}") for node in range(5))
    assert "is not an empty folder" in failure(site, "keys", *target, "--format", form)


def test_a_file_of_several_uploaded_parts(site):
    site.cluster.run("export", "keys", f"{ROOT}/one/", "--parts", 1)
    site.check("s3", "one", "--parts", 1)
    assert any("partNumber=3" in path for _, path, _ in site.proxy.requests)


@both_kinds
def test_an_empty_table_and_a_key_that_the_format_cannot_hold(site, kind):
    site.cluster.run("submit", "empty", stdin=b"")
    site.cluster.run("export", "empty", *site.target(kind, "empty"), "--format", "zipnum", "--parts", 2)
    assert site.files(kind, "empty")["cluster.idx"] == site.files(kind, "empty")["cdx-00001.gz"] == b""
    site.cluster.run("submit", "tab", stdin=b"a b\nc\td\n")
    assert "TAB" in failure(site, "tab", *site.target(kind, "tab"), "--format", "zipnum", "--parts", 2)
    assert not site.files(kind, "tab")


def test_nodes_write_only_below_their_output_roots(site, make_cluster, tmp_path):
    root, outside = tmp_path / "out", tmp_path / "outside"
    for folder in root, outside:
        folder.mkdir()
    (root / "link").symlink_to(outside)
    # Its own proxy, since the shared nodes may still be finishing a part of an export that has failed.
    with Proxy(site.minio) as proxy:
        roots = ["--output-root", ROOT, "--output-root", root]
        cluster = make_cluster(nodes=3, env=node_environment(proxy.endpoint), options=roots)
        cluster.run("submit", "keys", stdin=b"a\n")
        folders = [outside / "x", root / "link/x", root / "../outside/x", root, cluster.inputs / "x"]
        for target in [*folders, ROOT, f"{ROOT}er/x", "s3://other/out/x"]:
            done = cluster.run("export", "keys", target, "--shared", check=False)
            assert done.returncode == 1 and b"outside the node's output roots" in done.stderr
        assert not list(outside.iterdir()) and not proxy.requests


def test_nodes_have_no_output_root_by_default(shared_cluster):
    shared_cluster.run("submit", "unexported", stdin=b"a\n")
    target = shared_cluster.inputs / "unexported"
    done = shared_cluster.run("export", "unexported", target, "--shared", check=False)
    assert done.returncode == 1 and b"output root" in done.stderr and not target.exists()


@both_kinds
def test_a_killed_export_shows_nothing_and_resumes(site, kind):
    options = ["--format", "zipnum", "--parts", 200]
    client = site.cluster.start("export", "keys", *site.target(kind, "resumed"), *options)
    kept = freeze_when([client.pid], lambda: site.finished_parts(kind, "resumed"), "a finished part")
    client.kill()
    client.communicate()
    assert not site.files(kind, "resumed")
    done = site.cluster.run("export", "keys", *site.target(kind, "resumed"), *options)
    assert int(done.stderr.split(b"(")[1].split()[0]) >= kept
    site.check(kind, "resumed", *options)


@both_kinds
def test_nothing_is_kept_from_the_export_of_another_version(site, kind):
    for first in [b"a", b"b"]:
        site.cluster.run("submit", "changing", stdin=first + b"\n" + b"z\tz\n" * (first == b"a") + b"z\n")
        words = ["changing", *site.target(kind, "changing"), "--format", "zipnum", "--parts", 3]
        done = site.cluster.run("export", *words, check=first == b"b")
    assert b"earlier try" not in done.stderr
    assert site.files(kind, "changing")["cluster.idx"].startswith(b"b\t")
    assert not site.drafts(kind, "changing")


@both_kinds
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_export_outlives_the_leader(site, kind, fault):
    options = ["--format", "gzip", "--parts", 200]
    leader = site.cluster.leader()
    client = site.cluster.start("export", "keys", *site.target(kind, fault), *options)
    freeze_when([client.pid], lambda: site.finished_parts(kind, fault), "a finished part")
    getattr(site.cluster, fault)(leader)
    try:
        assert not site.files(kind, fault)
        client.send_signal(signal.SIGCONT)
        assert client.wait(120) == 0, client.stderr.read()
        site.check(kind, fault, *options)
    finally:
        client.kill()
        if fault == "pause":
            site.cluster.resume(leader)


@both_kinds
def test_of_two_exports_to_one_target_exactly_one_appears(site, kind):
    words = ["export", "keys", *site.target(kind, "raced"), "--format"]
    clients = {form: site.cluster.start(*words, form) for form in ["text", "zstd"]}
    (winner,) = [form for form, client in clients.items() if client.wait(120) == 0]
    # The loser may have finished a file after the winner cleared the drafts.
    site.check(kind, "raced", "--format", winner, drafts_may_stay=True)


def test_an_export_that_is_overtaken_does_not_blame_the_output_root(site):
    overtaken, first = threading.Event(), []

    def overtake(request):
        if request.command == "HEAD" and "drafts/.prefixsort-id-" in request.path:
            first.append(request)
            if request is first[0]:
                site.cluster.run("export", "keys", f"{ROOT}/overtaken")
                overtaken.set()
            elif request.path == first[0].path:
                overtaken.wait(60)

    site.proxy.meddle = overtake
    assert "another command" in failure(site, "keys", f"{ROOT}/overtaken", "--format", "zstd")
    site.check("s3", "overtaken")


def test_long_lines_keep_a_small_node_within_its_memory(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, memory="64M", options=["--output-root", tmp_path / "out"])
    keys = b"".join(b"%04d 2027 %s\n" % (number, os.urandom(20_000).hex().encode()) for number in range(2000))
    cluster.run("submit", "long", stdin=keys)
    cluster.run("export", "long", tmp_path / "out/x", "--shared", "--format", "zipnum", "--parts", 1)
    assert gzip.decompress((tmp_path / "out/x/cdx-00000.gz").read_bytes()) == keys
    rows = [row.split(b"\t") for row in (tmp_path / "out/x/cluster.idx").read_bytes().splitlines()]
    assert [row[0] for row in rows] == [b"0000 2027", b"0839 2027", b"1678 2027"]
    with open(tmp_path / "out/x/cdx-00000.gz", "rb") as shard:
        assert b"".join(zlib.decompress(shard.read(int(row[3])), wbits=31) for row in rows) == keys
    for name in ["n0", "n1", "n2"]:
        peak_kib = Path(f"/proc/{cluster.pid(name)}/status").read_text().split("VmHWM:")[1].split()[0]
        assert int(peak_kib) < 64 << 10


def test_a_long_takedown_may_be_lifted_during_an_export(site):
    keys = [b"%06d" % number for number in range(4000)]
    site.cluster.run("submit", "lifted", stdin=b"\n".join(keys))
    site.cluster.run("takedown", "add", "lifted", "--keys", "-", stdin=b"\n".join(keys[::2]))

    def lift(request):
        if "lifted" in request.path:
            site.proxy.reset()
            site.cluster.run("takedown", "lift", "lifted", 1)

    site.proxy.meddle = lift
    site.cluster.run("takedown", "add", "lifted", "--prefix", "0039")
    site.cluster.run("export", "lifted", f"{ROOT}/lifted", "--parts", 8)
    assert b"lifted" in site.cluster.run("takedown", "list", "lifted").stdout
    parts = map(site.minio.get, site.minio.keys("out/lifted/part-"))
    assert b"".join(parts).split() == keys[1:3900:2]


def test_busy_servers_and_lost_answers_are_outlasted(site):
    faults = itertools.cycle(["busy", None, "lose", None, None, "drop", None])
    site.proxy.meddle = lambda request: next(faults)
    site.cluster.run("export", "keys", f"{ROOT}/flaky", "--format", "zipnum")
    site.check("s3", "flaky", "--format", "zipnum")


@pytest.mark.parametrize("body", [b"", b'<?xml version="1.0"?>\n  ', b"<CompleteMultipartUploadRes"])
def test_an_upload_is_complete_only_once_the_server_says_so(site, body):
    name, answered = f"hollow{len(body)}", set()

    def answer_once_with_no_result(request):
        if request.command != "POST" or "uploadId" not in request.path or request.path in answered:
            return None
        answered.add(request.path)
        return 200, {}, body

    site.proxy.meddle = answer_once_with_no_result
    site.cluster.run("export", "keys", f"{ROOT}/{name}", "--parts", 2)
    site.check("s3", name, "--parts", 2)


def test_an_export_cut_short_while_it_publishes_is_marked_and_can_be_finished(site):
    target = [f"{ROOT}/cut", "--format", "zipnum"]
    lock, completed = threading.Lock(), []

    def refuse_the_fourth_file(request):
        with lock:
            if request.command == "POST" and "uploadId" in request.path:
                completed.append(request.path)
                if len(completed) > 3:
                    request.headers.replace_header("Authorization", "none")

    site.proxy.meddle = refuse_the_fourth_file
    failure(site, "keys", *target)
    names = set(site.files("s3", "cut"))
    assert len(names) == 4 and not names & {"_SUCCESS", "cluster.idx"}
    site.proxy.reset()
    assert "is not an empty folder" in failure(site, "keys", target[0], "--format", "text")

    # As a bucket's lifecycle rule would.
    key = "out/cut/" + min({f"cdx-{number:05}.gz" for number in range(4)} - names)
    for upload in site.minio.client.list_multipart_uploads(Bucket=BUCKET, Prefix=key)["Uploads"]:
        site.minio.client.abort_multipart_upload(Bucket=BUCKET, Key=key, UploadId=upload["UploadId"])
    site.cluster.run("export", "keys", *target)
    assert sum("partNumber" in path and "/cdx-" in path for _, path, _ in site.proxy.requests) == 1
    site.check("s3", "cut", "--format", "zipnum")


def test_a_views_export_is_finished_as_it_was_begun_unless_keys_were_taken_down_since(site):
    cluster, export = site.cluster, ["both", f"{ROOT}/view", "--parts", 2]
    cluster.run("submit", "nightly", stdin=b"a\nb\n")
    cluster.run("append", "live", stdin=b"c\n")
    cluster.run("view", "create", "both", "nightly", "live")

    def refuse_the_last_file(request):
        if request.command == "POST" and "uploadId" in request.path and "part-00001" in request.path:
            request.headers.replace_header("Authorization", "none")

    for name in "view", "hidden":
        site.proxy.meddle = refuse_the_last_file
        failure(site, "both", f"{ROOT}/{name}", "--parts", 2)
    site.proxy.reset()
    cluster.run("append", "live", stdin=b"d\n")
    assert "is not an empty folder" in failure(site, *export, "--format", "gzip")
    assert b"as it was at an earlier try" in cluster.run("export", *export).stderr
    files = site.files("s3", "view")
    assert files["part-00000.txt"] + files["part-00001.txt"] + files["_SUCCESS"] == b"a\nb\nc\n"
    assert not site.drafts("s3", "view")
    assert "is not an empty folder" in failure(site, *export)
    cluster.run("takedown", "add", "live", "--prefix", "c")
    assert "is not an empty folder" in failure(site, "both", f"{ROOT}/hidden", "--parts", 2)

"""Jobs that read from a real S3 server, and from lists of paths."""

import gzip
import itertools
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_fixture import Cluster, wait_until
from s3_fixture import BUCKET, Minio, Proxy, node_environment, reserve_port

ROOT = f"s3://{BUCKET}/in"


@pytest.fixture(scope="module")
def setting(tmp_path_factory):
    folder = tmp_path_factory.mktemp("s3")
    with Minio(folder / "minio") as minio, Proxy(minio) as proxy:
        with Cluster(folder, env=node_environment(proxy.endpoint), options=["--input-root", ROOT]) as cluster:
            yield cluster, minio, proxy


@pytest.fixture
def s3(setting):
    setting[2].reset()
    return setting


def make_keys(seed, count):
    dice = random.Random(seed)
    return b"".join(b"org,example)/%x\n" % dice.getrandbits(dice.randint(4, 300)) for _ in range(count))


def in_order(*texts):
    return b"".join(sorted(b"".join(texts).splitlines(keepends=True)))


def submit(cluster, table, *words):
    report = cluster.inputs.parent / f"{table}.json"
    cluster.run("submit", table, *words, "--report", report)
    return json.loads(report.read_text())


def refusal(cluster, *words):
    done = cluster.run("submit", "refused", *words, check=False)
    assert done.returncode != 0
    return done.stderr.decode()


def test_all_nodes_read_ranges_of_a_large_object_beside_other_input(s3):
    cluster, minio, proxy = s3
    large, packed, own = make_keys(1, 200_000), make_keys(2, 5000), make_keys(3, 100)
    minio.put("in/mixed/large", large[:-1])
    minio.put("in/mixed/a b+c%20&é=?.gz", gzip.compress(packed))
    minio.put("in/mixed/empty", b"")
    minio.put("in/mixed/.hidden", b"hidden\n")
    minio.put("in/mixed/deeper/x", b"deeper\n")
    (cluster.inputs / "own").write_bytes(own)
    report = submit(cluster, "mixed", "--shared", f"{ROOT}/mixed/*", "--shared", cluster.inputs / "own")
    assert cluster.run("cat", "mixed").stdout == in_order(large, packed, own)
    assert all(node["input_bytes"] > len(large) / 8 for node in report["per_node"])
    reads = [span for method, path, span in proxy.requests if method == "GET" and path.endswith("/large")]
    spans = [span[6:].split("-") for span in reads]
    # Each range is read once, and the whole once more for its MD5.
    assert len(large) <= sum(int(last) + 1 - int(first) for first, last in spans) / 2 < 1.1 * len(large)


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("tree/*/x", "a/x b/x"),
        ("tree/**", "a/deep/x a/x a/y b/x top"),
        ("tree/**/x", "a/deep/x a/x b/x"),
        ("tree/[b-z]*/?", "b/x"),
        ("tree/top", "top"),
    ],
)
def test_patterns_match_as_for_files(s3, pattern, expected):
    cluster, minio, _ = s3
    for name in ["a/x", "a/y", "a/deep/x", "b/x", "top", ".dot/x", "_SUCCESS", "_temporary/x"]:
        minio.put(f"in/tree/{name}", f"{name}\n".encode())
    minio.put("in/tree/marker/", b"")
    submit(cluster, "tree", "--shared", f"{ROOT}/{pattern}")
    assert cluster.run("cat", "tree").stdout.decode().split() == expected.split()


def test_a_listing_of_several_pages_and_a_list_of_paths_into_it(s3):
    cluster, minio, proxy = s3
    names = [f"in/many/{number:04}" for number in range(1100)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: minio.put(name, f"{name}\n".encode()), names))
    submit(cluster, "many", "--shared", f"{ROOT}/many/*")
    assert cluster.run("cat", "many").stdout.decode().split() == names
    assert any("continuation-token" in path for _, path, _ in proxy.requests)

    proxy.reset()
    minio.put("in/paths.gz", gzip.compress("\n".join(names[5::20]).encode()))
    submit(cluster, "listed", "--shared-list", f"{ROOT}/paths.gz")
    assert cluster.run("cat", "listed").stdout.decode().split() == names[5::20]
    assert not any(method == "HEAD" and "/many/" in path for method, path, _ in proxy.requests)
    minio.delete(names[25])
    assert f"s3://{BUCKET}/{names[25]}, which" in refusal(cluster, "--shared-list", f"{ROOT}/paths.gz")


def test_a_list_as_an_editor_saves_it(s3):
    cluster, minio, _ = s3
    minio.put("in/named", b"object\n")
    for name in ["a*", "ab", "c"]:
        (cluster.inputs / name).write_text(f"{name}\n")
    paths = cluster.inputs / "paths.txt"
    paths.write_bytes(f"\ufeffa*\r\n\r\n{cluster.inputs}/c\r\n./c\r\n{ROOT}/named".encode())
    submit(cluster, "edited", "--shared-list", paths, "--shared", cluster.inputs / "c")
    assert cluster.run("cat", "edited").stdout == b"a*\nc\nobject\n"
    for line, reason in [("gone", "gone: No such file"), ("../x", "outside"), ("", "no file matches")]:
        paths.write_text(f"c\n{line}\n" if line else "\n")
        assert reason in refusal(cluster, "--shared-list", paths)
    minio.put("in/keys.txt", b"org,sealed)/\n")
    said = refusal(cluster, "--shared-list", f"{ROOT}/keys.txt")
    assert "keys.txt names no readable file" in said and "sealed" not in said


def test_nothing_outside_the_roots_is_asked_for(s3, make_cluster):
    # Its own proxy, since the shared nodes may still be reading for a job that has failed.
    with Proxy(s3[1]) as proxy:
        cluster = make_cluster(nodes=3, env=node_environment(proxy.endpoint), options=["--input-root", ROOT])
        for pattern in [f"{ROOT}ner/*", f"s3://{BUCKET}/*/x", "s3://other/in/*", f"s3://{BUCKET}/x"]:
            assert "outside the node's input roots" in refusal(cluster, "--shared", pattern)
        assert "'..'" in refusal(cluster, "--shared", f"{ROOT}/../x")
        assert f"give the pattern '{ROOT}/*'" in refusal(cluster, "--shared", f"{ROOT}/")
        assert "--shared" in refusal(cluster, "--local", f"{ROOT}/*")
        assert not proxy.requests
        assert "no file matches" in refusal(cluster, "--shared", f"{ROOT}/absent")


def test_a_later_night_reuses_the_objects_that_it_knows(s3):
    cluster, minio, _ = s3
    texts = [make_keys(seed, 30_000) for seed in range(4)]
    minio.put("in/nights/0", texts[0])
    minio.put("in/nights/1.gz", gzip.compress(texts[1]))
    submit(cluster, "nights", "--shared", f"{ROOT}/nights/*")
    minio.put("in/nights/2", texts[2])
    assert submit(cluster, "nights", "--shared", f"{ROOT}/nights/*")["files_reused"] == 2
    assert cluster.run("cat", "nights").stdout == in_order(*texts[:3])
    same_size = texts[0].replace(b"org", b"net", 1)
    minio.put("in/nights/0", same_size)
    submit(cluster, "nights", "--shared", f"{ROOT}/nights/*")
    assert cluster.run("cat", "nights").stdout == in_order(same_size, *texts[1:3])


def test_busy_servers_and_broken_connections_are_outlasted(s3):
    cluster, minio, proxy = s3
    plain, packed = make_keys(4, 100_000), make_keys(5, 50_000)
    minio.put("in/flaky/plain", plain)
    minio.put("in/flaky/packed.gz", gzip.compress(packed))
    faults = itertools.cycle(["busy", "cut", None, "drop", "cut", None, None])
    proxy.meddle = lambda request: next(faults)
    submit(cluster, "flaky", "--shared", f"{ROOT}/flaky/*")
    assert cluster.run("cat", "flaky").stdout == in_order(plain, packed)


def test_others_read_the_share_of_a_node_that_dies(s3):
    cluster, minio, proxy = s3
    texts = [make_keys(seed, 60_000) for seed in (8, 9)]
    minio.put("in/dying/plain", texts[0])
    minio.put("in/dying/packed.gz", gzip.compress(texts[1]))
    leader, reads = cluster.leader(), itertools.count()
    proxy.meddle = lambda request: "Range" in request.headers and next(reads) == 3 and cluster.kill(leader)
    try:
        assert submit(cluster, "dying", "--shared", f"{ROOT}/dying/*")["crashed"] == [leader]
        assert cluster.run("cat", "dying").stdout == in_order(*texts)
    finally:
        cluster.up()


@pytest.mark.parametrize("change", ["replaced", "deleted"])
def test_an_object_that_changes_in_mid_read_fails_the_job(s3, change):
    cluster, minio, proxy = s3
    old = make_keys(6, 100_000)
    minio.put(f"in/{change}/x", old)
    submit(cluster, change, "--shared", f"{ROOT}/{change}/*")
    lock = threading.Lock()
    cut: list[int] = []

    def change_after_half_a_range(request):
        first, last = map(int, request.headers.get("Range", "bytes=0-0")[6:].split("-"))
        with lock:
            if last - first > len(old) / 8 and not cut:
                cut.append(last)
                return "cut"
            if cut == [last]:
                key = f"in/{change}/x"
                minio.put(key, old.replace(b"org", b"net")) if change == "replaced" else minio.delete(key)
        return None

    proxy.meddle = change_after_half_a_range
    done = cluster.run("submit", change, "--from-scratch", "--shared", f"{ROOT}/{change}/*", check=False)
    assert done.returncode == 1
    assert f"{ROOT}/{change}/x" in done.stderr.decode() and "changed" in done.stderr.decode()
    assert cluster.run("cat", change).stdout == in_order(old)


def test_an_object_that_arrives_after_the_listing_waits_for_the_next_job(s3):
    cluster, minio, proxy = s3
    minio.put("in/arriving/a", b"a\n")
    reads = itertools.count()

    def arrive(request):
        if request.path.endswith("/arriving/a") and next(reads) == 0:
            next_second = int(time.time()) + 1.1
            wait_until(lambda: time.time() > next_second, "a later time of modification")
            minio.put("in/arriving/b", b"b\n")

    proxy.meddle = arrive
    submit(cluster, "arriving", "--shared", f"{ROOT}/arriving/*")
    assert cluster.run("cat", "arriving").stdout == b"a\n" and next(reads) > 0


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({}, None),
        ({"AWS_CA_BUNDLE": ""}, "is not trusted"),
        ({"AWS_SECRET_ACCESS_KEY": "wrong"}, "SignatureDoesNotMatch"),
        ({"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""}, "start the nodes with AWS_ACCESS_KEY_ID"),
        ({"AWS_ENDPOINT_URL_S3": "https://localhost:{port}"}, "hostname mismatch"),
        ({"AWS_ENDPOINT_URL_S3": "http://127.0.0.1:{closed}"}, "Connection refused"),
    ],
)
def test_https_and_wrong_settings(make_cluster, tmp_path, changes, reason):
    with Minio(tmp_path / "minio", tls=True) as minio, reserve_port() as closed:
        keys = make_keys(7, 20_000)
        minio.put("in/x", keys)
        env = node_environment(minio.endpoint, AWS_CA_BUNDLE=str(minio.certificate))
        ports = {"port": minio.port, "closed": closed.getsockname()[1]}
        env |= {name: value.format(**ports) for name, value in changes.items()}
        cluster = make_cluster(nodes=3, env=env, options=["--input-root", ROOT])
        if reason:
            assert reason in refusal(cluster, "--shared", f"{ROOT}/*")
        else:
            submit(cluster, "secure", "--shared", f"{ROOT}/*")
            assert cluster.run("cat", "secure").stdout == in_order(keys)

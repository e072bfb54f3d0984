"""Clients with few file descriptors, and clients that outlast a change of the cluster's nodes."""

import os
import resource
import subprocess

import pytest
from cluster_fixture import BINARY, Cluster, wait_until
from placed_input import deal, place
from sorted_keys import as_lines, read, submit, urls

KEYS = sorted(key + b"?%d" % page for key in urls(50_000) for page in range(20))


@pytest.fixture(scope="module")
def large_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("large"), nodes=80, memory="64M") as started:
        yield started


@pytest.mark.parametrize("limit", ["-Sn 64", "-n 64", "-n 24"])
def test_more_nodes_than_file_descriptors(large_cluster, tmp_path, limit):
    def run(*words, stdin=b""):
        command = ["bash", "-c", f'ulimit {limit}; exec "$@"', "-", BINARY, *words]
        done = subprocess.run(command, input=stdin, capture_output=True, env=os.environ | large_cluster.env)
        assert done.returncode == 0, done.stderr
        return done

    text = as_lines(KEYS)
    run("submit", "t", "--mirror", "never", "--part-size", "200K", stdin=text)
    assert run("cat", "t").stdout == text
    assert b"is intact:" in run("verify", "t").stderr
    run("export", "t", tmp_path / "out")
    assert b"".join(file.read_bytes() for file in sorted((tmp_path / "out").glob("part-*"))) == text
    loaded = run("load", "d", "--local", place(large_cluster, "own", deal(KEYS[:800], large_cluster.nodes)))
    assert b"800 lines" in loaded.stderr


def test_nodes_that_are_short_of_descriptors_are_not_damaged(cluster):
    submit(cluster, "t", "--mirror", "before-commit", keys=KEYS[:1000])
    pid = cluster.pid(cluster.json("ls", "t", "--json")["parts"][0]["nodes"][0])
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    # At one of these limits there is room for the client's connections, and for no file.
    used = {int(name) for name in os.listdir(f"/proc/{pid}/fd")}
    for spare in range(1, 4):
        limit = [number for number in range(1000) if number not in used][spare]
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limits[1]))
        done = cluster.run("verify", "t", check=False)
        assert b"damage" not in done.stderr.lower()
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    wait_until(lambda: b"is intact:" in cluster.run("verify", "t", check=False).stderr, "a clean check")


def add_nodes_and_drain(cluster, *names):
    cluster.nodes += len(names)
    cluster.up()
    return [cluster.start("cluster", "drain", name) for name in names]


def test_a_load_outlasts_drains(make_cluster):
    cluster = make_cluster(nodes=4)
    text = as_lines(KEYS)
    load = cluster.start("load", "d", stdin=subprocess.PIPE)
    load.stdin.write(text)
    drains = add_nodes_and_drain(cluster, "n0")
    wait_until(lambda: cluster.status()["nodes"][0]["drained"], "the first drain")
    drains += add_nodes_and_drain(cluster, "n1")
    wait_until(lambda: cluster.status()["nodes"][1]["drained"], "the second drain")
    message = load.communicate(text, timeout=120)[1]
    assert load.returncode == 0, message
    assert [drain.wait(timeout=120) for drain in drains] == [0, 0]
    cluster.run("submit", "t", "--dataset", "d")
    assert read(cluster, "t") == sorted(KEYS * 2)


def test_a_read_follows_its_table_to_new_nodes(make_cluster):
    cluster = make_cluster(nodes=3)
    submit(cluster, "t", "--mirror", "before-commit", keys=KEYS)
    reader = cluster.start("cat", "t", bufsize=0)
    start = reader.stdout.read(1)
    cluster.nodes = 6
    cluster.up()
    for name in ["n0", "n1", "n2"]:
        cluster.run("cluster", "drain", name)
    rest, message = reader.communicate(timeout=120)
    assert reader.returncode == 0, message
    assert start + rest == as_lines(KEYS)

"""A job reads all the input that it had when it began, or commits nothing."""

import gzip
import re

import pytest
from cluster_fixture import freeze_when, wait_until
from placed_input import deal, place, report_of
from sorted_keys import as_lines, read, submit, table_names, urls

KEYS = urls(4000)
BALLAST = [b"%07d" % number for number in range(3_000_000)]  # so that n3 is the last to sort


def failure(cluster, *words):
    done = cluster.run(*words, check=False)
    assert done.returncode == 1, done.stderr
    assert not re.search(rb"\bdrain\b", done.stderr)
    return done.stderr.decode()


@pytest.mark.parametrize("command", ["submit", "load"])
def test_every_node_must_match_a_file_unless_nodes_are_named(shared_cluster, tmp_path, command):
    name = tmp_path.name
    pattern = place(shared_cluster, name, deal(KEYS, 3))
    message = failure(shared_cluster, command, name, "--local", pattern)
    assert f"{name}-n3 on n3" in message and "--nodes" in message
    assert "on n3" in failure(shared_cluster, command, name, "--local", pattern, "--nodes=n0,n3")
    assert (
        "no node 'n9'"
        in shared_cluster.run(command, name, "--local", pattern, "--nodes=n9", check=False).stderr.decode()
    )
    assert name not in table_names(shared_cluster) + table_names(shared_cluster, "datasets")
    for nodes in ["n0,n1,n2", "^n3"]:
        shared_cluster.run(command, name, "--local", pattern, "--nodes", nodes)
        if command == "load":
            shared_cluster.run("submit", name, "--dataset", name)
        assert read(shared_cluster, name) == sorted(KEYS)


@pytest.mark.parametrize("kind", ["--local", "--shared"])
def test_each_of_several_patterns_must_match(shared_cluster, tmp_path, kind):
    name = tmp_path.name
    patterns = [str(place(shared_cluster, name + half, deal(KEYS[at::2], 4))) for at, half in enumerate("ab")]
    if kind == "--shared":
        patterns = [pattern.replace("{node}", "*") for pattern in patterns]
    assert "typo" in failure(shared_cluster, "submit", name, kind, patterns[0], kind, patterns[1] + "typo")
    report = submit(shared_cluster, name, kind, patterns[0], kind, patterns[1], kind, patterns[0])
    assert read(shared_cluster, name) == sorted(KEYS)
    assert sum(node["input_files"] for node in report["per_node"]) == 8
    assert sum(node["input_bytes"] for node in report["per_node"]) == len(as_lines(KEYS))


def test_a_drained_node_still_holds_input(cluster):
    pattern = place(cluster, "keys", deal(KEYS, 4))
    node = next(name for name in ["n3", "n2"] if name != cluster.leader())
    cluster.run("cluster", "drain", node)
    cluster.run("load", "d", "--local", pattern)
    submit(cluster, "t", "--dataset", "d")
    assert read(cluster, "t") == sorted(KEYS)
    cluster.pause(node)
    assert node in failure(cluster, "submit", "t", "--local", pattern, "--patience=2s")
    assert node in failure(cluster, "load", "d", "--local", pattern, "--patience=2s")
    cluster.resume(node)
    assert read(cluster, "t") == sorted(KEYS)


def start_and_interrupt(cluster, pattern):
    """Returns a job that has fixed its input and cannot end, since n2 has then lost its disk."""
    (cluster.inputs / "z-n3").write_bytes(gzip.compress(as_lines(BALLAST)))
    job = cluster.run("submit", "t", "--local", pattern, "--detach").stdout.decode().strip()
    names = [f"n{node}" for node in range(4)]
    pids = list(map(cluster.pid, names))
    freeze_when(pids, lambda: list(cluster.dir("n2").glob(f"data/{job}/run-*")), "n2 to sort")
    cluster.destroy("n2")
    cluster.resume("n0", "n1", "n3")
    return job


@pytest.mark.parametrize("lost", [["a", "b"], ["b"]])
def test_input_that_goes_missing_fails_the_job(cluster, lost):
    submit(cluster, "t", keys=[b"good"])
    for half in "ab":
        place(cluster, half, deal(KEYS, 4))
    job = start_and_interrupt(cluster, cluster.inputs / "?-{node}")
    for half in lost:
        (cluster.inputs / f"{half}-n2").unlink()
    cluster.restart("n0", "n1")
    assert str(cluster.inputs / "b-n2") in failure(cluster, "job", "wait", job)
    assert read(cluster, "t") == [b"good"]


def test_a_file_that_arrives_later_is_left_for_the_next_job(cluster):
    place(cluster, "a", deal(KEYS, 4))
    job = start_and_interrupt(cluster, cluster.inputs / "?-{node}")
    (cluster.inputs / "b-n2").write_bytes(b"late\n")
    cluster.up()
    cluster.run("job", "wait", job)
    assert read(cluster, "t") == sorted(KEYS + BALLAST)
    inputs = [(node["input_files"], node["input_bytes"]) for node in report_of(cluster, job)["per_node"]]
    *shares, last = deal(KEYS, 4)
    assert inputs == [(1, len(as_lines(share))) for share in shares] + [(2, len(as_lines(last + BALLAST)))]
    wait_until(lambda: not list(cluster.folder.glob("n*/lists/*")), "the job's lists to go")

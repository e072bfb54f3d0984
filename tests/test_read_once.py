"""Files that several nodes can see are read once, or the job says why it cannot tell."""

import gzip
import json
from pathlib import Path

import pytest
from sorted_keys import read, submit


def test_local_files_that_all_nodes_see_are_read_once(make_cluster):
    cluster = make_cluster(nodes=3)
    for night, keys in enumerate([[b"a"], [b"a", b"b"]]):
        (cluster.inputs / f"day-{night}").write_bytes(keys[-1] + b"\n")
        submit(cluster, "t", "--local", cluster.inputs / "day-*")
        cluster.run("load", "d", "--local", cluster.inputs / "day-*")
        submit(cluster, "loaded", "--dataset", "d")
        assert read(cluster, "t") == read(cluster, "loaded") == keys

    for node in range(3):
        for number in range(200):
            (cluster.inputs / f"n{node}-{number}").write_bytes(b"k\n")
    for command in ["submit", "load"]:
        words = ["--local", cluster.inputs / "{node}-*", "--local", cluster.inputs / "day-0"]
        done = cluster.run(command, "t", *words, check=False)
        assert done.returncode == 1 and b"would both read" in done.stderr


@pytest.mark.parametrize("link", [Path.symlink_to, Path.hardlink_to])
def test_one_common_file_among_thousands_is_named(make_cluster, link):
    cluster = make_cluster(nodes=3)
    for node in range(3):
        for number in range(4000):
            (cluster.inputs / f"{number}-n{node}").write_bytes(b"k\n")
    pattern = cluster.inputs / "*-{node}"
    submit(cluster, "t", "--local", pattern)
    link(cluster.inputs / "stray-n2", cluster.inputs / "2000-n1")
    for command in ["submit", "load"]:
        done = cluster.run(command, "t", "--local", pattern, check=False)
        assert done.returncode == 1 and b"nodes n1 and n2 would both read" in done.stderr
    assert read(cluster, "t") == [b"k"] * 12_000


def test_a_retry_may_send_the_same_lines_another_way(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3)
    submit(cluster, "t", keys=[b"a"])
    (tmp_path / "plain").write_bytes(b"b\n")
    (tmp_path / "packed").write_bytes(gzip.compress(b"b\n"))
    merge = ["merge", "t", "--request-id", "night"]
    cluster.run(*merge, tmp_path / "plain")
    cluster.run(*merge, stdin=b"b\n")
    cluster.run(*merge, tmp_path / "packed")
    (tmp_path / "plain").write_bytes(b"c\n")
    assert b"other input" in cluster.run(*merge, tmp_path / "plain", check=False).stderr
    assert read(cluster, "t") == [b"a", b"b"]


def test_so_may_that_of_a_night_whose_reused_files_had_lines_dropped(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3)
    old, new = b" CDX N b a m s k r M S V g\na\nb\n", b"c\n"
    (tmp_path / "old").write_bytes(gzip.compress(old))
    (tmp_path / "new").write_bytes(new)
    words = ["submit", "t", "--skip-cdx-header", "--remove-prefix", "b"]
    cluster.run(*words, tmp_path / "old")
    words += ["--request-id", "night", "--report", tmp_path / "report"]
    cluster.run(*words, tmp_path / "old", tmp_path / "new")
    assert json.loads((tmp_path / "report").read_text())["files_reused"] == 1
    cluster.run(*words, stdin=old + new)
    assert b"other input" in cluster.run(*words, stdin=b"a\nc\n", check=False).stderr

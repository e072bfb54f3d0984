"""Look-ups from nodes' cached views and open files. tests/faults/leased.py checks them under faults."""

import contextlib
import json
import os
import random
from bisect import bisect_left
from pathlib import Path

from cluster_fixture import Cluster, wait_until
from http_client import Api


def lines(version, count=40_000):
    return [b"key%06d %s %s\n" % (number, version, b"x" * 100) for number in range(count)]


def submit(cluster, keys, *options):
    cluster.run("submit", "t", "-", "--mirror", "before-commit", *options, stdin=b"".join(keys))


def expect_everywhere(cluster, keys, nodes=None):
    for node in nodes or range(cluster.nodes):
        api = Api(cluster, node)
        for first in range(node, len(keys) // 100, 57):
            assert api.get(f"/v1/tables/t/keys?prefix=key{first:04}") == b"".join(keys[100 * first :][:100])
        assert api.get("/v1/tables/t/keys?from=key0001&limit=3") == b"".join(keys[100:103])


def test_many_nodes_see_each_change_at_once(tmp_path):
    """So many fetch groups of ranges through one another."""
    with Cluster(tmp_path, nodes=18, memory="64M") as cluster:
        for version in (b"old", b"new"):
            submit(cluster, lines(version), "--part-size", "16K")
            expect_everywhere(cluster, lines(version))
        cluster.run("rollback", "t")
        expect_everywhere(cluster, lines(b"old"))
        cluster.run("rm", "t")
        for node in range(cluster.nodes):
            Api(cluster, node).get("/v1/tables/t/keys?prefix=key0001", status=404)


def test_reads_need_neither_etcd_nor_a_leader(tmp_path):
    with Cluster(tmp_path) as cluster:
        submit(cluster, keys := lines(b"one"))
        (tmp_path / "hidden").write_bytes(b"".join(keys[-1000:]))
        cluster.run("takedown", "add", "t", "--keys", tmp_path / "hidden")
        leader = cluster.leader()
        members = json.loads(cluster.file.read_text())["etcd"]
        cluster.kill(leader, *(f"etcd-{member['machine']}" for member in members))
        expect_everywhere(cluster, keys[:-1000], [node for node in range(4) if f"n{node}" != leader])
        assert cluster.run("cat", "t").stdout == b"".join(keys[:-1000])


def test_a_prefix_hides_keys_beyond_a_longer_one(tmp_path):
    with Cluster(tmp_path) as cluster:
        submit(cluster, keys := lines(b"one", 3000))
        cluster.run("takedown", "add", "t", "--prefix", "key001", "--prefix", "key0012")
        assert Api(cluster).get("/v1/tables/t/keys?from=key0015&limit=1") == keys[2000]


def test_look_ups_keep_no_removed_table_on_disk(tmp_path):
    def open_segments():
        for node in range(4):
            for link in Path(f"/proc/{cluster.pid(f'n{node}')}/fd").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    yield from (path for path in [os.readlink(link)] if "/segment-" in path)

    with Cluster(tmp_path) as cluster:
        submit(cluster, keys := lines(b"one"))
        expect_everywhere(cluster, keys)
        assert any(open_segments())
        cluster.run("rm", "t")
        wait_until(lambda: not any(open_segments()), "the files to be closed", timeout=60)


def test_popular_keys_and_their_neighbours_are_right_from_kept_pages(tmp_path):
    with Cluster(tmp_path) as cluster:
        submit(cluster, keys := lines(b"one"), "--part-size", "64K")
        api, dice = Api(cluster), random.Random(1)
        places = [dice.randrange(len(keys)) for _ in range(10)] + [0, len(keys) - 1]

        def near(place):
            return f"key{max(0, place + dice.randrange(-3, 4)):06}{dice.choice(['', '-', '-a', '-b'])}"

        for turn in range(2000):
            place = dice.choice(places)
            start, end = near(place), near(place + dice.choice([0, 0, 2, 700]))
            due = keys[bisect_left(keys, start.encode()) : bisect_left(keys, end.encode())]
            assert api.get(f"/v1/tables/t/keys?from={start}&to={end}") == b"".join(due), (start, end)
            if turn % 500 == 499:
                cluster.run("takedown", "add", "t", "--prefix", hidden := f"key{place:06}")
                keys = [key for key in keys if not key.startswith(hidden.encode())]

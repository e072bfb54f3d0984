"""A takedown that is too long to be sent with each answer hides the same keys from every kind of read."""

import random

from http_client import Api
from sorted_keys import as_lines, read


def test_a_long_takedown_is_applied_whole(shared_cluster, tmp_path):
    cluster, name, rng = shared_cluster, tmp_path.name, random.Random(1)
    keys = sorted(rng.randbytes(40).hex().encode() for _ in range(60_000))
    cluster.run("submit", name, "--part-size", "400K", stdin=as_lines(keys))
    cluster.run("takedown", "add", name, "--keys", "-", stdin=as_lines(keys[::7]))
    cluster.run("takedown", "add", name, "--prefix", "7")
    shown = [key for at, key in enumerate(keys) if at % 7 != 0 and not key.startswith(b"7")]
    assert read(cluster, name) == shown
    parts = len(cluster.json("ls", name, "--json")["parts"])
    assert sum((read(cluster, name, "--part", part) for part in range(parts)), []) == shown
    for prefix in "3", "3a", "3a1", "7", "77":
        wanted = [key for key in shown if key.startswith(prefix.encode())]
        assert Api(cluster).get(f"/v1/tables/{name}/keys?prefix={prefix}") == as_lines(wanted)
    cluster.run("submit", name, stdin=as_lines(keys))
    assert cluster.json("ls", name, "--json")["keys"] == len(shown)


def test_a_takedown_in_pieces_outlasts_a_restart_and_can_be_lifted(make_cluster):
    cluster, rng = make_cluster(nodes=3), random.Random(2)
    keys = sorted(rng.randbytes(40).hex().encode() for _ in range(20_000))
    cluster.run("submit", "t", stdin=as_lines(keys))
    cluster.run("takedown", "add", "t", "--keys", "-", stdin=as_lines(keys[::2]))
    for shown in keys[1::2], keys:
        cluster.down()
        cluster.up()
        assert read(cluster, "t") == shown
        cluster.run("takedown", "lift", "t", 1)

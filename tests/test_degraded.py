"""Reading and repairing a spread table that has lost a machine."""

import random
import re
import shutil

import pytest
from cluster_fixture import wait_until
from http_client import Api
from sorted_keys import as_lines, odd_keys, read, submit, urls

KEYS = urls(60_000) + odd_keys(3_000) + [b"org,hot)/"] * 50_000
random.Random(1).shuffle(KEYS)


def holders_of(cluster, table):
    return {node for part in cluster.json("ls", table, "--json")["parts"] for node in part["nodes"]}


def victim_of(cluster, table):
    """A node that holds parts, and does not lead."""
    return max(holders_of(cluster, table) - {cluster.leader()})


def is_at_risk(cluster):
    return cluster.json("ls", "--json")["tables"][0]["at_risk"] > 0


def prevent_rebuilds(cluster):
    for node in cluster.status()["nodes"]:
        scratch = cluster.dir(node["name"]) / "scratch"
        shutil.rmtree(scratch)
        scratch.touch()


@pytest.mark.parametrize("fault, options", [("destroy", []), ("pause", ["-u"])])
def test_a_lost_range_is_read_without_being_rebuilt(cluster, tmp_path, fault, options):
    submit(cluster, "t", "--mirror", "never", "--part-size", "200K", *options, keys=KEYS)
    keys = sorted(set(KEYS) if options else KEYS)
    parts = cluster.json("ls", "t", "--json")["parts"]
    victim = victim_of(cluster, "t")
    prevent_rebuilds(cluster)
    getattr(cluster, fault)(victim)

    assert read(cluster, "t") == keys
    wait_until(lambda: is_at_risk(cluster), "the loss to be seen")
    listed = cluster.json("ls", "t", "--json")["parts"]
    assert [part["keys"] for part in listed] == [part["keys"] for part in parts]
    assert any(not part["nodes"] for part in listed)
    start = 0
    for part in parts:
        own, start = keys[start : start + part["keys"]], start + part["keys"]
        assert read(cluster, "t", "--part", part["part"]) == own
        prefix = own[len(own) // 2].partition(b"\0")[0][:14].decode(errors="surrogateescape")
        wanted = prefix.encode(errors="surrogateescape")
        assert read(cluster, "t", "--prefix", prefix) == [key for key in keys if key.startswith(wanted)]
    cluster.run("export", "t", tmp_path / "out", "--parts", 3)
    assert b"".join(file.read_bytes() for file in sorted((tmp_path / "out").iterdir())) == as_lines(keys)
    assert Api(cluster).open("GET", "/v1/tables/t/keys").read() == as_lines(keys)


def test_keys_longer_than_a_page_are_merged_over_http(cluster):
    keys = urls(3_000) + [b"org,host%d)/" % number + b"long" * 25_000 for number in range(40)]
    random.Random(1).shuffle(keys)
    submit(cluster, "t", "--mirror", "never", keys=keys)
    victim = victim_of(cluster, "t")
    api = Api(cluster, node=int(cluster.leader()[1:]))
    prevent_rebuilds(cluster)
    cluster.destroy(victim)
    assert api.get("/v1/tables/t/keys") == as_lines(sorted(keys))


def test_a_rebuild_after_commit_counts_as_mirror_bytes(cluster):
    report = submit(cluster, "t", "--mirror", "never", keys=KEYS)
    assert report["bytes"]["mirror"] == 0
    victim = victim_of(cluster, "t")

    api = Api(cluster, node=int(cluster.leader()[1:]))

    def sent(kind):
        """By each node, as of its last heartbeat."""
        pattern = rf'sent_bytes_total{{node="(\w+)",kind="{kind}"}} (\d+)'
        return {node: int(count) for node, count in re.findall(pattern, api.get("/metrics").decode())}

    def reported_in_full():
        reported = cluster.json("job", "report", report["job"])["bytes"]["mirror"]
        return 0 < reported == sum(sent("mirror").values())

    wait_until(lambda: sum(sent("replication").values()) >= report["bytes"]["replication"], "heartbeats")
    before = sent("replication")
    cluster.destroy(victim)
    wait_until(lambda: victim not in holders_of(cluster, "t"), "the loss to be seen")
    wait_until(lambda: not is_at_risk(cluster), "the repair")
    wait_until(reported_in_full, "the report to have the repair's bytes")
    assert sent("replication").items() <= before.items()


@pytest.mark.parametrize("mirror", ["before-commit", "never"])
def test_a_repair_does_not_wait_for_a_job(cluster, mirror):
    submit(cluster, "t", "--mirror", mirror, "--part-size", "100K", keys=KEYS)
    victim = victim_of(cluster, "t")
    for node in range(4):
        (cluster.inputs / f"n{node}").write_bytes(as_lines(KEYS))
    cluster.pause(victim)
    done = cluster.run("submit", "u", "--local", cluster.inputs / "{node}", "--patience", "1h", "--detach")
    job = done.stdout.decode().strip()
    wait_until(lambda: cluster.states()[victim] != "up", "the node to be missed")
    wait_until(lambda: not is_at_risk(cluster), "the repair", timeout=60)
    assert victim not in holders_of(cluster, "t")
    assert cluster.json("job", "status", job, "--json")["state"] == "running"
    assert read(cluster, "t") == sorted(KEYS)
    cluster.resume(victim)
    cluster.run("job", "wait", job)

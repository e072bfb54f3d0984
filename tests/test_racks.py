"""Where copies go, how they move later, and what is left when a rack is lost."""

import random
import shutil
import threading

from cluster_fixture import wait_until
from placed_input import report_of
from sorted_keys import as_lines, job_of, read, submit


def pages(count, seed, hosts=50):
    """Keys that are too random to pack, so that few fill a node."""
    rng = random.Random(seed)
    return [b"org,h%d)/%s" % (rng.randrange(hosts), rng.randbytes(100).hex().encode()) for _ in range(count)]


def listed(cluster, name):
    everything = cluster.json("ls", "--json")
    return next(one for one in everything["tables"] + everything["datasets"] if one["name"] == name)


def nights(cluster, count):
    """Makes table t with two later nights, and returns the keys of each version."""
    versions = [pages(count, 1)]
    job = job_of(cluster.run("submit", "t", "--keep", 3, stdin=as_lines(versions[0])))
    cluster.run("job", "wait", job, "--mirrored")
    for seed in (2, 3):
        added = pages(count // 50, seed)
        cluster.run("merge", "t", stdin=as_lines(added))
        versions.append(versions[-1] + added)
    return [sorted(keys) for keys in versions]


def holders(cluster, name):
    return [frozenset(part["nodes"]) for part in cluster.json("ls", name, "--json")["parts"]]


def stored(cluster):
    return [node["stored_bytes"] for node in cluster.status()["nodes"]]


def destroy_rack(cluster, rack):
    status = cluster.status()
    nodes = [node for node in status["nodes"] if node["rack"] == rack]
    machines = {node["machine"] for node in nodes}
    members = [f"etcd-{member['machine']}" for member in status["etcd"] if member["machine"] in machines]
    cluster.destroy(*[node["name"] for node in nodes], *members)


def assert_whole(cluster, versions):
    for number, keys in enumerate(versions, 1):
        same = read(cluster, f"t@{number}") == keys
        assert same, f"version {number} has other keys"


def test_every_version_and_a_dataset_outlive_the_leaders_rack(make_cluster):
    cluster = make_cluster(nodes=9, racks=3)
    versions = nights(cluster, 100_000)
    cluster.run("load", "d", stdin=as_lines(versions[0]))
    assert listed(cluster, "t")["rack_safe"] is True and listed(cluster, "d")["rack_safe"] is True
    assert b"mirrored, rack-safe" in cluster.run("ls").stdout

    racks = {node["name"]: node["rack"] for node in cluster.status()["nodes"]}
    destroy_rack(cluster, racks[cluster.leader()])
    assert_whole(cluster, versions)
    cluster.run("submit", "again", "--dataset", "d")
    same = read(cluster, "again") == versions[0]
    assert same

    wait_until(lambda: listed(cluster, "t")["rack_safe"], "the repair", timeout=60)
    assert all(len({racks[node] for node in nodes}) == 2 for nodes in holders(cluster, "t"))


def test_a_spread_table_is_not_called_rack_safe(make_cluster):
    cluster = make_cluster(nodes=4, racks=4)
    submit(cluster, "t", "--mirror", "never", keys=pages(1000, 1))
    assert listed(cluster, "t")["rack_safe"] is False
    assert b"spread, not rack-safe" in cluster.run("ls").stdout


def with_both_copies_in_a_rack(make_cluster, racks):
    """Timing decides where copies go, and often puts all of them apart. Nothing would then have to move."""
    for _ in range(12):
        cluster = make_cluster(nodes=len(racks))
        versions = nights(cluster, 150_000)
        if any(len({racks[node] for node in nodes}) == 1 for nodes in holders(cluster, "t")):
            return cluster, versions
        cluster.down()
        shutil.rmtree(cluster.folder)
    raise AssertionError("no range has both copies in one rack")


def test_copies_move_apart_once_racks_are_named_while_readers_read(make_cluster):
    racks = {f"n{node}": node % 3 for node in range(6)}
    cluster, versions = with_both_copies_in_a_rack(make_cluster, racks)
    cluster.run("load", "d", stdin=as_lines(versions[0]))
    assert listed(cluster, "t")["rack_safe"] is None
    job, bytes_before = listed(cluster, "t")["job"], sum(stored(cluster))
    mirror_before = report_of(cluster, job)["bytes"]["mirror"]

    done, wrong = threading.Event(), []

    def keep_reading():
        while not done.is_set():
            result = cluster.run("cat", "t", check=False)
            wrong.append(result.returncode != 0 or result.stdout != as_lines(versions[-1]))

    def are_safe():
        kept = cluster.json("versions", "t", "--json")["versions"] + [listed(cluster, "d")]
        assert all(one["at_risk"] == 0 for one in kept)
        return all(one["rack_safe"] for one in kept)

    reader = threading.Thread(target=keep_reading)
    reader.start()
    try:
        cluster.run("cluster", "up", "--dir", cluster.folder, "--racks", 3)
        wait_until(are_safe, "the moves", timeout=60)
        wait_until(lambda: report_of(cluster, job)["bytes"]["mirror"] > mirror_before + 100_000, "the count")
    finally:
        done.set()
        reader.join()
    assert wrong and not any(wrong)
    wait_until(lambda: sum(stored(cluster)) < 1.05 * bytes_before, "the versions to share their files")
    destroy_rack(cluster, "r1")
    assert_whole(cluster, versions)


def test_new_nodes_come_to_hold_their_share(make_cluster):
    cluster = make_cluster(nodes=4, memory="64M")
    versions = nights(cluster, 500_000)
    before = sum(stored(cluster))
    cluster.nodes = 6
    cluster.up()

    def is_even():
        sizes = stored(cluster)
        return sum(sizes) < 1.05 * before and all(0.7 < 6 * size / sum(sizes) < 1.3 for size in sizes)

    wait_until(is_even, "the new nodes' share", timeout=60)
    assert_whole(cluster, versions)
    added = pages(5000, 4)
    report = report_of(cluster, job_of(cluster.run("merge", "t", stdin=as_lines(added))))
    assert report["bytes"]["sort"] + report["bytes"]["replication"] < 4 * len(as_lines(added))


def test_one_hosts_growth_does_not_pile_up_on_its_holders(make_cluster):
    cluster = make_cluster(nodes=8, memory="64M")
    keys = pages(200_000, 1)
    cluster.run("submit", "t", "--mirror", "before-commit", stdin=as_lines(keys))
    for night in range(2, 30):
        added = pages(8000, night, hosts=1)
        cluster.run("merge", "t", stdin=as_lines(added))
        keys += added

    def is_even():
        sizes = stored(cluster)
        return max(sizes) < 1.5 * sum(sizes) / 8

    wait_until(is_even, "no node to hold over 1.5 times the mean", timeout=90)
    same = read(cluster, "t") == sorted(keys)
    assert same

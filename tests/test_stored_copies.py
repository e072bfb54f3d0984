"""A stored file is what its content says, and counts as a copy only while it is sound."""

import collections
import random
import shutil
from pathlib import Path

import pytest

from cluster_fixture import Cluster, wait_until
from http_client import Api
from test_http import scrape


@pytest.fixture
def five(tmp_path):
    with Cluster(tmp_path, nodes=5) as cluster:
        yield cluster


def lines(count, seed=1):
    rng = random.Random(seed)
    return b"".join(sorted(b"%040x\n" % rng.getrandbits(160) for _ in range(count)))


def copies(cluster, pattern):
    """The paths of each file's copies, by its name."""
    found = collections.defaultdict(list)
    for path in sorted(cluster.folder.glob(f"n?/data/*/{pattern}")):
        found[path.parent.name, path.name].append(path)
    return found


def node_of(path):
    return path.parents[2].name


def flip(path):
    stored = bytearray(path.read_bytes())
    stored[len(stored) // 3] ^= 1
    path.write_bytes(stored)


def mirrored_table(cluster):
    keys = lines(200_000)
    cluster.run("submit", "t", "-", "--mirror", "before-commit", stdin=keys)
    wait_until(lambda: not copies(cluster, "run-*") and not copies(cluster, "chunk-*"), "the input to go")
    return keys


def shown(cluster):
    return cluster.json("ls", "--json")["tables"][0]


def test_a_chunk_under_anothers_name_is_replaced_and_not_copied(five):
    keys, other = lines(2000), lines(3000, seed=2)
    five.run("load", "d", "-", stdin=keys)
    name, (wrong, sound) = next(iter(copies(five, "chunk-*").items()))
    five.run("load", "e", "-", stdin=other)
    stranger = next(paths[0] for key, paths in copies(five, "chunk-*").items() if key != name)
    stored = sound.read_bytes()
    five.down()
    shutil.copy(stranger, wrong)
    five.up()
    five.kill(node_of(sound))
    wait_until(lambda: "file_damaged" in five.log(node_of(wrong)), "the wrong chunk to be set aside")
    assert all(path.read_bytes() == stored for path in copies(five, "chunk-*")[name])
    five.up()
    five.run("submit", "t", "--dataset", "d")
    assert five.run("cat", "t").stdout == keys


def test_a_returning_damaged_chunk_costs_no_sound_one(five):
    five.run("load", "d", "-", stdin=lines(2000))
    name, (away, sound) = next(iter(copies(five, "chunk-*").items()))
    stored = sound.read_bytes()
    five.kill(node_of(away))
    wait_until(lambda: len(copies(five, "chunk-*")[name]) == 3, "the repair")
    flip(away)
    five.down()  # the next leader lists the copies in any order
    five.up()
    wait_until(lambda: len(copies(five, "chunk-*")[name]) == 2, "the third copy to go")
    assert [path.read_bytes() for path in copies(five, "chunk-*")[name]] == [stored, stored]


def test_files_that_were_set_aside_without_their_names_are_taken_back(five):
    keys = mirrored_table(five)
    five.down()
    for number, path in enumerate(next(iter(copies(five, "segment-*").values()))):
        path.rename(path.with_name(f"damaged-{0xABCDEF + number:x}-0"))  # as 0.4.0 did
    five.up()
    wait_until(lambda: shown(five)["mirrored"], "the range to return")
    assert five.run("cat", "t").stdout == keys


def test_the_files_of_a_disk_that_is_away_are_replaced_and_kept(five, tmp_path):
    keys = mirrored_table(five)
    sick = next(name for name in ("n4", "n3") if name != five.leader())
    held = [name for name, paths in copies(five, "segment-*").items() if sick in map(node_of, paths)]
    assert held
    five.dir(sick).rename(tmp_path / "away")
    wait_until(lambda: all(len(copies(five, "segment-*")[name]) == 2 for name in held), "new copies", 20)
    assert len(list((tmp_path / "away").glob("data/*/segment-*"))) == len(held)
    assert [node["name"] for node in five.status()["nodes"] if node["disk_failed"]] == [sick]
    api = Api(five)
    assert [node["name"] for node in api.get("/v1/cluster")["nodes"] if node["disk_failed"]] == [sick]
    assert scrape(api)["prefixsort_node_disk_failed", sick] == 1
    five.run("merge", "t", "-", stdin=b"zzz\n")

    shutil.rmtree(five.dir(sick), ignore_errors=True)
    (tmp_path / "away").rename(five.dir(sick))
    wait_until(lambda: "disk_back" in five.log(sick), "the disk to be seen again")
    assert five.run("cat", "t").stdout == keys + b"zzz\n"
    assert "file_damaged" not in five.log(sick)


@pytest.mark.parametrize("added", [b"zzz\n", lines(2000, seed=3)], ids=["shared", "deltas"])
def test_a_merge_replaces_damaged_copies_of_its_base_before_it_commits(five, added):
    keys = mirrored_table(five)
    leader = five.leader()
    paths = next(paths for paths in copies(five, "segment-*").values() if leader not in map(node_of, paths))
    damaged = min(paths, key=lambda path: (path.stat().st_size, path))
    flip(damaged)
    five.run("merge", "t", "-", "--keep", 1, stdin=added)
    five.destroy(*(node_of(path) for path in paths if path != damaged))
    assert five.run("cat", "t").stdout == b"".join(sorted((keys + added).splitlines(keepends=True)))


def test_the_first_merge_after_a_mirror_before_commit_reads_little(five):
    def bytes_read():
        return sum(int(Path(f"/proc/{five.pid(f'n{at}')}/io").read_text().split()[1]) for at in range(5))

    mirrored_table(five)
    stored = sum(paths[0].stat().st_size for paths in copies(five, "segment-*").values())
    before = bytes_read()
    five.run("merge", "t", "-", stdin=b"zzz\n")
    assert bytes_read() - before < stored / 2


def test_a_merge_into_lost_keys_fails_at_once(five):
    mirrored_table(five)
    for path in next(iter(copies(five, "segment-*").values())):
        flip(path)
    done = five.run("merge", "t", "-", stdin=b"zzz\n", check=False, timeout=30)
    assert done.returncode != 0 and b"no sound copy" in done.stderr
    assert shown(five)["version"] == 1


def test_a_read_soon_leaves_a_wrong_file_that_is_shorter(five):
    keys = mirrored_table(five)
    five.run("submit", "short", "-", "--mirror", "before-commit", stdin=b"key\n")
    job = five.json("ls", "t", "--json")["job"]
    short = next(paths[0] for (other, _), paths in copies(five, "segment-*").items() if other != job)
    five.down()
    for (other, _), paths in copies(five, "segment-*").items():
        if other == job:
            shutil.copy(short, max(paths, key=lambda path: path.stat().st_size))  # the one that is read first
    five.up()
    assert five.run("cat", "t", timeout=15).stdout == keys


def test_a_node_whose_inventory_takes_several_pages_comes_up_with_all_of_it(five):
    keys = mirrored_table(five)
    five.down()
    segment = next(five.dir("n4").glob("data/*/segment-*"))
    (unknown_job := segment.parents[1] / "000000000001").mkdir()
    for number in range(30_000):
        (unknown_job / f"segment-{number:x}-0").hardlink_to(segment)
    five.up()
    assert five.status()["nodes"][4]["files"] == len(list(five.dir("n4").glob("data/*/*")))
    assert five.run("cat", "t").stdout == keys


@pytest.mark.parametrize("damaged", [1, 2])
def test_a_second_load_replaces_the_damaged_copies_that_it_keeps(five, damaged):
    first, second = five.inputs / "first", five.inputs / "second"
    first.write_bytes(lines(2000))
    second.write_bytes(b"zzz\n")
    five.run("load", "d", first)
    paths = next(iter(copies(five, "chunk-*").values()))
    for path in paths[:damaged]:
        flip(path)
    if damaged == 2:
        assert b"damaged" in five.run("load", "d", first, second, check=False).stderr
    five.run("load", "d", first, second)
    five.destroy(node_of(paths[1]))
    five.run("submit", "t", "--dataset", "d")
    assert five.run("cat", "t").stdout == lines(2000) + b"zzz\n"


def test_a_repair_replaces_a_layer_that_holds_other_keys(make_cluster):
    cluster = make_cluster(nodes=3, env={"PREFIXSORT_HASTE": "10"})
    keys = mirrored_table(cluster)
    cluster.run("merge", "t", "-", "--keep", 1, stdin=(more := lines(2000, seed=2)))
    wait_until(lambda: len(list(cluster.dir("n1").glob("data/*/layer-*"))) > 1, "the first version to go")
    cluster.down()
    shutil.copy(*list(cluster.dir("n1").glob("data/*/layer-*"))[:2])
    cluster.up()
    assert "was not made from" in cluster.log("n1")
    wait_until(lambda: not shown(cluster)["at_risk"], "the repair")
    assert cluster.run("cat", "t").stdout.split() == sorted((keys + more).split())
    assert "copy_failed" not in cluster.log(cluster.leader())

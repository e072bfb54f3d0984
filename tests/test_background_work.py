"""Scrubbing, flattening, mirrors, moves, repairs, deletions and reads, all at once and in haste."""

import contextlib
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_fixture import wait_until
from placed_input import random_bytes
from sorted_keys import as_lines, urls

# A longer run finds rarer races, but holds up the suite. Ask for one after a change to the store or its
# background work. See journal/stored-copies.md.
SECONDS = int(os.environ.get("PREFIXSORT_STRESS_SECONDS", "15"))


def identity(path):
    """The same for a segment and the layer that it becomes."""
    return path.parent.name, path.name.split("-")[-2]


def damage_logged(cluster, node):
    events = [json.loads(line) for line in cluster.log(node).splitlines() if line.startswith("{")]
    return [event["message"] for event in events if event["event"] in ("file_damaged", "parent_gone")]


def test_only_what_has_rotted_is_set_aside(make_cluster):
    cluster = make_cluster(nodes=4, env={"PREFIXSORT_HASTE": "30"})
    first, rng = urls(100_000), random.Random(1)
    cluster.run("submit", "t", "-", "--mirror", "before-commit", "--keep", 1, stdin=as_lines(first))
    keys, sizes = list(first), {len(first)}
    rotten: set[tuple[str, str]] = set()

    def merge():
        keys.extend(added := [key + random_bytes(rng, 4) for key in rng.sample(first, 200)])
        sizes.add(len(keys))
        cluster.run("merge", "t", "-", "--keep", 1, stdin=as_lines(added))

    def read():
        done = cluster.run("cat", "t", check=False)  # in haste, a version can go under its reader
        assert done.returncode != 0 or done.stdout.count(b"\n") in sizes

    def verify():
        cluster.run("verify", "t", check=False)

    def mirror_and_delete():
        cluster.run("submit", "u", "-", "--from-scratch", "--keep", 1, stdin=as_lines(first[:20_000]))
        time.sleep(0.5)

    def move():
        cluster.run("cluster", "drain", "n3")
        cluster.run("cluster", "drain", "n3", "--undo")
        time.sleep(2)

    def rot(dice=random.Random(2)):
        time.sleep(2)
        with contextlib.suppress(FileNotFoundError, IndexError):
            path = dice.choice([*cluster.dir("n0").glob("data/*/[sl][ea][gy]*")])
            inode = path.stat().st_ino  # a bundle of deltas has several names
            names = [Path(entry) for entry in os.scandir(path.parent) if entry.inode() == inode]
            rotten.update(map(identity, [path, *names]))
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), b"rot", dice.randrange(path.stat().st_size - 3))

    over = threading.Event()

    def repeat(work):
        try:
            while not over.is_set():
                work()
        finally:
            over.set()

    chores = [merge, read, verify, verify, mirror_and_delete, move, rot]
    with ThreadPoolExecutor(len(chores)) as pool:
        results = pool.map(repeat, chores)
        over.wait(SECONDS)
        over.set()
        list(results)

    assert cluster.run("cat", "t").stdout == as_lines(sorted(keys))
    wait_until(lambda: cluster.run("verify", "t", check=False).returncode == 0, "the repairs")
    wait_until(lambda: not list(cluster.folder.glob("n*/data/*/damaged-*")), "the damaged files to go", 60)
    assert [damage_logged(cluster, node) for node in ("n1", "n2", "n3")] == [[], [], []]
    for message in damage_logged(cluster, "n0"):
        assert any(job in message and name in message for job, name in rotten), message


def test_a_shared_segment_stays_while_both_copies_are_set_aside_and_is_taken_back(make_cluster):
    """It lies in the folder of a version that has been dropped."""
    cluster = make_cluster(nodes=3, env={"PREFIXSORT_HASTE": "30"})
    keys = sorted(urls(50_000))
    cluster.run("submit", "t", "-", "--mirror", "before-commit", "--keep", 1, stdin=as_lines(keys))
    stored = list(cluster.folder.glob("n*/data/*/segment-*"))
    cluster.run("merge", "t", "/dev/null", "--allow-empty", "--remove-prefix", "~none", "--keep", 1)
    time.sleep(2)  # for the first version's pin

    def flip(paths):
        for path in paths:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 99)[0] ^ 1]), 99)

    nodes = [f"n{node}" for node in range(cluster.nodes)]
    cluster.pause(*nodes)
    flip(stored)
    cluster.resume(*nodes)
    set_aside = [path.with_name(f"damaged-{path.name}") for path in stored]
    wait_until(lambda: all(path.exists() for path in set_aside), "the scrub")
    time.sleep(3)  # in which the leader would clear them away
    assert cluster.run("cat", "t", check=False).returncode == 1

    cluster.pause(*nodes)
    flip(set_aside)
    cluster.resume(*nodes)
    wait_until(lambda: cluster.run("cat", "t", check=False).stdout == as_lines(keys), "the files' return")

"""Flattening, checks, copies and deletions touch the same files. None may pass for damage."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

from placed_input import random_bytes
from sorted_keys import as_lines, urls


def assert_nothing_set_aside(cluster):
    for node in range(cluster.nodes):
        log = cluster.log(f"n{node}")
        assert "file_damaged" not in log and "parent_gone" not in log
    assert not list(cluster.folder.glob("n*/data/*/damaged-*"))


def test_merges_beside_verify_and_drains_set_nothing_aside(make_cluster):
    cluster = make_cluster(nodes=4, memory="128M")
    keys, rng = urls(200_000), random.Random(1)
    cluster.run("submit", "t", "-", "--mirror", "before-commit", "--keep", 1, stdin=as_lines(keys))
    done = threading.Event()

    def verify():
        while not done.is_set():
            assert b"damage" not in cluster.run("verify", "t", check=False).stderr

    def move_copies():
        while not done.wait(2):
            cluster.run("cluster", "drain", "n3")
            cluster.run("cluster", "drain", "n3", "--undo")

    with ThreadPoolExecutor() as pool:
        others = [pool.submit(work) for work in (verify, verify, move_copies)]
        try:
            for _ in range(250):
                added = [key + random_bytes(rng, 4) for key in rng.sample(keys, 200)]
                cluster.run("merge", "t", "-", "--keep", 1, stdin=as_lines(added))
                keys += added
        finally:
            done.set()
        for other in others:
            other.result()
    assert_nothing_set_aside(cluster)
    assert cluster.run("cat", "t").stdout == as_lines(sorted(keys))

"""Rewritten nights whose keys stay on their nodes, so that only the new ones are sorted."""

import random
import shutil
import zlib

import pytest
from cluster_fixture import wait_until
from sorted_keys import as_lines
from test_later_nights import Nights, share_sent

NO_HASHES = "not every node had the hashes"
TOO_MANY = "too many keys had changed or moved"


def links(count, seed=1, host=None):
    rng = random.Random(seed)
    return [
        b"org,example,host%d)/archive/pages/%024x" % (host or rng.randrange(50), rng.getrandbits(96))
        for _ in range(count)
    ]


class StayingNights(Nights):
    """A key's node depends only on the key, and on `salt`."""

    salt = b""

    def write(self, stem, keys, pack=False):
        shares: list[list[bytes]] = [[] for _ in range(self.cluster.nodes)]
        for key in keys:
            shares[zlib.adler32(key + self.salt) % len(shares)].append(key)
        for node, share in enumerate(shares):
            random.Random(len(keys)).shuffle(share)
            (self.folder / f"n{node}.{stem}").write_bytes(as_lines(share))

    def changed(self, seed):
        """The table's keys, less 1%, with some new ones and some more copies."""
        rng = random.Random(seed)
        kept = [key for key in self.keys if rng.random() > 0.01]
        return kept + links(len(kept) // 50, seed) + rng.sample(kept, 20)

    def expect(self, why_sorted, keys, *options, kept=None):
        report = self.rewrite(keys, *options, kept=kept)
        assert report["base_version"] and not report["files_reused"]
        assert why_sorted in report["hashes_unused"] and bool(why_sorted) == bool(report["hashes_unused"])
        return report

    def hashes(self, node):
        """The file of a cluster with one table, once it is written."""
        folder = self.cluster.dir(node) / "hashes"
        wait_until(lambda: [path.name != "draft" for path in folder.glob("*")] == [True], "kept hashes")
        return next(folder.glob("*"))


def start(cluster, name):
    nights = StayingNights(cluster, name)
    nights.rewrite(links(40_000))
    return nights


@pytest.fixture
def nights(shared_cluster, tmp_path):
    return start(shared_cluster, tmp_path.name)


def test_night_after_night_only_changes_are_sent(nights):
    sifted = nights.expect("", nights.changed(2))
    assert sifted["changed"]["removed"] > 300
    # Appended files and a local merge add to the hashes.
    added, merged = links(1000, seed=3), links(1000, seed=4)
    nights.write("more", added)
    assert nights.submit(nights.keys + added)["files_reused"] == 4
    nights.write("merged", merged)
    nights.run("merge", nights.words("local", "merged"), nights.keys + merged)
    for path in nights.folder.glob("*.m*"):
        path.unlink()
    nights.expect("", nights.changed(5), "--part-size", "100000")
    nights.expect("", nights.keys[1:])
    nights.salt = b"a"
    moved = nights.expect(TOO_MANY, nights.changed(6))
    assert share_sent(sifted, "sort") < 0.8 * share_sent(moved, "sort")
    nights.expect("", nights.changed(7))


def test_whole_ranges_may_go(nights):
    nights.expect("", [key for key in nights.keys if b",host7)" not in key and b",host8)" not in key])
    nights.expect("", nights.changed(2))


def test_too_many_dropped_keys_are_compared(nights):
    nights.expect(TOO_MANY, nights.keys[::2])
    nights.expect("", nights.changed(2))


def test_new_keys_that_flood_a_range_are_spread(nights):
    rng = random.Random(2)
    flood = [key + rng.randbytes(100).hex().encode() for key in links(2000, seed=2, host=99)]
    nights.expect(TOO_MANY, nights.keys + flood)
    nights.expect("ranges of mostly new keys", nights.changed(3))
    nights.expect("", nights.changed(4))


def test_hashes_of_another_version_are_not_used(nights):
    first = nights.keys
    nights.expect("", nights.changed(2))
    nights.cluster.run("rollback", nights.name)
    nights.keys = first
    nights.expect(NO_HASHES, nights.changed(3))
    nights.merge(links(100, seed=4))
    nights.expect(NO_HASHES, nights.changed(5))
    # With -u, the table lacks copies that the origins had.
    nights.expect("without -u", nights.changed(6), "-u")
    nights.expect(NO_HASHES, nights.changed(7))
    nights.expect("", nights.changed(8))


def test_only_new_takedowns_and_removals_make_a_night_sort(nights, tmp_path):
    everything = nights.keys
    listed = tmp_path / "listed"
    listed.write_bytes(as_lines(everything[:50]))
    hidden = b"org,example,host7)"
    added = nights.cluster.run("takedown", "add", nights.name, "--prefix", hidden.decode())
    takedown = added.stdout.decode().strip()

    def night(why_sorted, seed, gone):
        keys = everything + links(500, seed)
        kept = [key for key in keys[50:] if not key.startswith(gone)]
        report = nights.expect(why_sorted, keys, "--remove", listed, kept=kept)
        assert report["dropped"]["removed"] == len(keys) - len(kept)
        assert report["listed"] == {"keys": 50, "unmatched": 0, "exact": True}

    night("removals or takedowns", 2, hidden)
    night("", 3, hidden)
    nights.cluster.run("takedown", "lift", nights.name, takedown)
    night("", 4, b"nothing")


def test_a_merge_under_a_takedown_makes_no_night_sort(nights):
    hidden = b"org,example,host7)"
    nights.cluster.run("takedown", "add", nights.name, "--prefix", hidden.decode())
    everything = list(nights.keys)

    def night(why_sorted, seed):
        everything.extend(links(500, seed))
        kept = [key for key in everything if not key.startswith(hidden)]
        report = nights.expect(why_sorted, everything, kept=kept)
        assert report["dropped"]["removed"] == len(everything) - len(kept)

    def merge(keys):
        everything.extend(keys)
        nights.write("merged", keys)
        nights.cluster.run("merge", nights.name, *nights.words("local", "merged"))
        nights.keys += keys
        for path in nights.folder.glob("*.merged"):
            path.unlink()

    night("removals or takedowns", 2)
    merge(links(300, seed=3, host=8))
    merge(links(300, seed=4, host=9))
    night("", 5)
    night("", 6)
    # What a merge has added under the takedown must go, as it would from scratch.
    merge(links(300, seed=7))
    night("", 8)
    night(NO_HASHES, 9)
    night("", 10)


def test_hashes_go_with_their_table(cluster):
    nights = StayingNights(cluster, "t")
    nights.write("keys", links(40_000))
    cluster.run("submit", "t", *nights.words("local"))  # a read would pin it
    paths = [nights.hashes(f"n{node}") for node in range(4)]
    cluster.run("rm", "t")
    wait_until(lambda: not any(path.exists() for path in paths), "the hashes to be deleted")


def test_hashes_outlive_a_restart(cluster):
    nights = start(cluster, "t")
    nights.hashes("n1")
    cluster.restart("n1")
    nights.expect("", nights.changed(2))


def test_missing_old_or_damaged_hashes_cost_only_time(cluster, tmp_path):
    nights = start(cluster, "t")
    old = shutil.copy(nights.hashes("n2"), tmp_path)
    nights.hashes("n1").unlink()
    nights.expect(NO_HASHES, nights.changed(2))
    shutil.copy(old, nights.hashes("n2"))
    nights.expect(NO_HASHES, nights.changed(3))
    with nights.hashes("n3").open("r+b") as file:
        file.seek(1000)
        file.write(b"rot")
    nights.expect(TOO_MANY, nights.changed(4))
    assert "hashes_not_used" in cluster.log("n3")
    nights.expect("", nights.changed(5))


def test_hashes_that_outgrow_the_memory_sift_too_and_are_not_written_again(make_cluster):
    """A node of 64M has room for 175,000."""
    nights = StayingNights(make_cluster(nodes=3, memory="64M", threads=2), "t")
    nights.rewrite(links(560_000))
    first = nights.hashes("n1").read_bytes()
    for seed in (2, 3):
        assert share_sent(nights.expect("", nights.changed(seed))) < 0.05
    later = nights.hashes("n1").read_bytes()
    is_extended = later.startswith(first) and len(later) < 1.2 * len(first)
    assert is_extended

"""Input that would crowd a node's page cache."""

import os
import random
import resource
import subprocess

from placed_input import check_answer, place, report_of
from sorted_keys import job_of


def cached_share(path):
    """Of some places in the file. It goes backwards, since a miss makes the kernel read on."""
    places = range(0, path.stat().st_size, 1 << 20)
    hits = 0
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        for offset in reversed(places):
            try:
                hits += os.preadv(file.fileno(), [bytearray(1)], offset, os.RWF_NOWAIT)
            except BlockingIOError:
                pass
    return hits / len(places)


def test_large_runs_stay_out_of_the_cache_and_still_rebuild_a_lost_machine(make_cluster):
    cluster = make_cluster(nodes=4, memory="256M")
    # A node takes half of this for all the memory that there is.
    resource.prlimit(cluster.pid("n0"), resource.RLIMIT_DATA, (1 << 30, 1 << 30))
    rng = random.Random(1)
    keys = [b"%d/%s" % (rng.randrange(10**6), rng.randbytes(150).hex().encode()) for _ in range(200_000)]
    pattern = place(cluster, "t", [keys, [], [], []])
    report = report_of(cluster, job_of(cluster.run("submit", "t", "--local", pattern, "--mirror", "never")))

    system = subprocess.check_output(["stat", "-f", "-c", "%T", cluster.dir("n0")]).strip()
    if system in (b"ext2/ext3", b"xfs") and "disk_slow" not in str(cluster.log("n0")):
        shares = [cached_share(run) for run in cluster.dir("n0").glob("data/*/run-*")]
        assert sum(shares) / len(shares) < 0.75  # training reads some blocks through it
    cluster.destroy("n3")
    check_answer(cluster, "t", report, keys)


def test_a_rewritten_night_finds_its_changes_in_such_runs(make_cluster):
    cluster = make_cluster(nodes=4, memory="256M")
    resource.prlimit(cluster.pid("n0"), resource.RLIMIT_DATA, (1 << 30, 1 << 30))
    rng = random.Random(2)
    keys = [b"%d/%s" % (rng.randrange(10**6), rng.randbytes(150).hex().encode()) for _ in range(200_000)]
    # The planner draws 24 keys, and would sort all anew if two of these long ones were new.
    for night in (keys[:-20], keys[500:]):
        pattern = place(cluster, "t", [night, [], [], []])
        report = report_of(cluster, job_of(cluster.run("submit", "t", "--local", pattern)))
    assert report["changed"] == {"added": 20, "removed": 500}
    check_answer(cluster, "t", report, night)

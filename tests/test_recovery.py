"""What a job does while a node is away, and what its report then says."""

import random
import time

from cluster_fixture import wait_until
from placed_input import deal, gnu_sort, place, random_bytes, report_of

KEY_BYTES = 499


def submit_with_one_paused(cluster, twice=False):
    """Returns the job, its keys, and the follower that was paused before it."""
    rng = random.Random(1)
    keys = [random_bytes(rng, KEY_BYTES) for _ in range(20_000)]
    absent = "n1" if cluster.leader() == "n0" else "n0"
    pattern = place(cluster, "t", [share * (1 + twice) for share in deal(keys, 4)])
    cluster.pause(absent)
    done = cluster.run("submit", "t", "--local", pattern, "--mirror", "never", "--detach")
    return done.stdout.decode().strip(), keys, absent


def await_the_others(cluster, job):
    def waits():
        view = cluster.json("job", "status", job, "--json")
        return view["done"] == 3 and view["phase"].startswith("waiting")

    wait_until(waits, "the others to sort")


def test_keys_move_once_if_the_only_copy_of_some_input_was_away(cluster):
    # Each origin has each of its keys twice, so heads are whole keys.
    job, keys, absent = submit_with_one_paused(cluster, twice=True)
    size = KEY_BYTES * len(keys)
    await_the_others(cluster, job)
    cluster.resume(absent)
    cluster.run("job", "wait", job)
    report = report_of(cluster, job)
    assert report["crash_free"] and report["bytes"]["sort"] <= report["sort_bound"]
    # They moved to fix the order, so they are not replication.
    assert report["bytes"]["sort"] > 0.48 * size
    assert report["bytes"]["sort"] + report["bytes"]["replication"] < 1.05 * size
    assert cluster.run("cat", "t").stdout == gnu_sort(keys * 2)


def test_a_short_pause_is_no_crash(cluster):
    job, _, absent = submit_with_one_paused(cluster)
    time.sleep(1.5)
    cluster.resume(absent)
    cluster.run("job", "wait", job)
    report = report_of(cluster, job)
    assert report["crash_free"] and report["bytes"]["sort"] <= report["sort_bound"]


def test_keys_wait_for_an_absent_origin_if_the_bound_cannot_pay_for_them_whole(cluster):
    job, keys, absent = submit_with_one_paused(cluster)
    await_the_others(cluster, job)
    cluster.resume(absent)
    cluster.run("job", "wait", job)
    report = report_of(cluster, job)
    assert report["crashed"] == [] and report["bytes"]["sort"] <= report["sort_bound"]
    assert cluster.run("cat", "t").stdout == gnu_sort(keys)

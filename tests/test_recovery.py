"""What a job does while a node is away, and what its report then says."""

import random
import time

from cluster_fixture import wait_until
from kernel_counts import KernelCounts, sent_by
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


def test_keys_move_while_the_only_copy_of_some_input_is_away_and_do_not_move_again(cluster):
    kernel = KernelCounts(cluster)
    # Each origin has each of its keys twice, so the bound can pay for whole keys.
    job, keys, absent = submit_with_one_paused(cluster, twice=True)
    size = KEY_BYTES * len(keys)

    def moved():
        flows = kernel.read()
        return sum(sent_by(flows, f"n{node}") for node in range(4))

    # Three origins have three quarters of the keys, and own a third of those themselves.
    wait_until(lambda: moved() > 0.48 * size, "the other nodes' keys to move")
    assert cluster.json("job", "status", job, "--json")["phase"].startswith("waiting")
    cluster.resume(absent)
    cluster.run("job", "wait", job)
    report = report_of(cluster, job)
    assert report["crash_free"] and report["bytes"]["sort"] <= report["sort_bound"]
    # They moved before any order was final, so they are not replication.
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
    wait_until(lambda: cluster.json("job", "status", job, "--json")["done"] == 3, "the others to sort")
    wait_until(lambda: cluster.json("job", "report", job)["phases"]["planned"], "a plan without the node")
    cluster.resume(absent)
    cluster.run("job", "wait", job)
    report = report_of(cluster, job)
    assert report["crashed"] == [] and report["bytes"]["sort"] <= report["sort_bound"]
    assert cluster.run("cat", "t").stdout == gnu_sort(keys)

"""What a read gives if its table is replaced under it."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_fixture import wait_until
from http_client import Api
from sorted_keys import as_lines, read, submit, urls

OLD, NEW = urls(200_000), urls(1000, seed=2)
OPTIONS = "--keep", 1, "--from-scratch", "--mirror", "before-commit"


def files_of(cluster, report):
    return list(cluster.folder.glob(f"n*/data/{report['job']}/*"))


def await_clearing(cluster, pinned):
    """Until the leader has cleared away whatever it holds no later pin for."""
    other = submit(cluster, "other", *OPTIONS, keys=NEW)
    assert files_of(cluster, other)
    if pinned:
        read(cluster, "other")
    cluster.run("rm", "other")
    wait_until(lambda: not files_of(cluster, other), "a removed table to be cleared away", timeout=60)


def test_a_version_that_a_keeper_opened_for_a_late_leader_is_kept(cluster):
    submit(cluster, "t", *OPTIONS, keys=OLD)
    cluster.pause(leader := cluster.leader())
    with cluster.start("cat", "t") as reader:
        try:
            first = reader.stdout.read(1)
            reader.send_signal(signal.SIGSTOP)  # before it first renews its pin
            cluster.resume(leader)
            submit(cluster, "t", *OPTIONS, keys=NEW)
            await_clearing(cluster, pinned=False)
        finally:
            reader.send_signal(signal.SIGCONT)
        same = first + reader.stdout.read() == as_lines(sorted(OLD))
        assert (reader.wait(), reader.stderr.read(), same) == (0, b"", True)


def test_a_read_that_loses_its_version_before_it_answers_begins_again(make_cluster):
    cluster = make_cluster(env={"PREFIXSORT_HASTE": "30"})
    old = submit(cluster, "t", *OPTIONS, keys=OLD)
    cluster.down()
    for file in files_of(cluster, old):
        file.unlink()  # so that a read waits
    cluster.up()
    node = next(node for node in range(cluster.nodes) if f"n{node}" != cluster.leader())
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(Api(cluster, node).open, "GET", "/v1/tables/t/keys")
        time.sleep(1)  # if it has not opened the table by then, it gets the new version too
        cluster.pause(f"n{node}")
        try:
            wait_until(lambda: cluster.states()[f"n{node}"] != "up", "the node to be missed")
            submit(cluster, "t", *OPTIONS, keys=NEW)
            await_clearing(cluster, pinned=True)
        finally:
            cluster.resume(f"n{node}")
        response = answer.result()
    body = response.read()
    # After a long pause it may give up on the lost copies before it hears from the leader.
    if response.status != 503 or b"too many of its copies" not in body:
        assert (response.status, body) == (200, as_lines(sorted(NEW)))

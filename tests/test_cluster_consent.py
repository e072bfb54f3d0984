"""`cluster recover` loses no write unasked, if a keeper knows that it may have forgotten one."""

import shutil

import pytest
from cluster_fixture import wait_until
from test_cluster_catalog import KEYS, commit


def restore_one_and_lose_one(hosts):
    """Only machine 1 is left with table `lost`. Machine 0's records are a copy, and its node is down."""
    commit(hosts, "t")
    folder, backup = hosts.folders(0)[0], hosts.folder / "backup"
    hosts.kill(0)
    shutil.copytree(folder, backup)
    hosts.start(0)
    hosts.await_healthy()
    hosts.kill(2)
    commit(hosts, "lost")
    hosts.kill(0, 1)
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)
    shutil.rmtree(hosts.folders(0)[1])


@pytest.mark.parametrize("returns", [False, True])
def test_recover_goes_on_from_a_restored_keeper_only_if_told_to(make_hosts, returns):
    hosts = make_hosts(3)
    restore_one_and_lose_one(hosts)
    hosts.run("cluster", "add", hosts.host(3))
    hosts.start(0, 2, 3)
    wait_until(lambda: hosts.status() and "keeper_doubtful" in hosts.log(0), "n0 to answer")
    refused = hosts.run("cluster", "recover", "--without", "n1", check=False)
    assert refused.returncode == 1 and b"--without n1 --accept-loss" in refused.stderr
    if returns:
        hosts.start(1)
        assert hosts.run("cat", "lost").stdout == KEYS
    else:
        hosts.run("cluster", "recover", "--without", "n1", "--accept-loss")
        assert hosts.run("cat", "t").stdout == KEYS

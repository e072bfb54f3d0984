"""A cluster that has lost most of its keepers, or whose etcd cannot serve, comes back."""

import json

from cluster_fixture import wait_until
from test_cluster_catalog import KEYS, commit


def test_one_machine_of_three_is_enough_to_recover(make_hosts):
    hosts = make_hosts(3)
    commit(hosts, "t")
    hosts.await_healthy()
    hosts.destroy(0)
    hosts.destroy(1)
    for new in (3, 4):
        hosts.run("cluster", "add", hosts.host(new))
        hosts.start(new)
    wait_until(lambda: hosts.status()["nodes"][4]["state"] == "up", "the new nodes")
    assert b"t: version 1" in hosts.run("cluster", "recover", "--without", "n0,n1", "--accept-loss").stderr
    for old in ("n0", "n1"):
        hosts.run("cluster", "replace", old)
    hosts.await_healthy()
    hosts.kill(2)
    commit(hosts, "u")
    assert hosts.run("cat", "u").stdout == KEYS
    assert [table["name"] for table in json.loads(hosts.run("ls", "--json").stdout)["tables"]] == ["t", "u"]


def test_two_members_begin_again_while_the_third_is_down(make_hosts):
    """One has lost its disk, so it may not vote. The keepers have a quorum, and etcd needs no operator."""
    hosts = make_hosts(6)
    commit(hosts, "t")
    (part,) = json.loads(hosts.run("ls", "t", "--json").stdout)["parts"]
    members = [int(member["machine"][1:]) for member in hosts.status()["etcd"]]
    # The two that fail must not have both copies of the table.
    emptied, down, whole = sorted(members, key=lambda machine: f"n{machine}" in part["nodes"])
    hosts.kill(down)
    hosts.destroy(emptied)
    hosts.start(emptied)
    wait_until(lambda: "etcd_abandoned" in hosts.log(whole), "the member to give up", 120)
    wait_until(lambda: hosts.status()["leader"], "a leader", 120)
    assert hosts.run("cat", "t").stdout == KEYS
    assert (hosts.folders(whole)[1] / "member.old" / "wal").is_dir()

"""A member's disk returns from before etcd began again."""

from test_cluster_catalog import KEYS, commit
from test_cluster_identity import restart


def test_a_member_with_the_log_of_an_earlier_etcd_stops_it_for_under_a_minute(make_hosts):
    hosts = make_hosts(3)
    commit(hosts, "t")
    # It must have seen more elections than the next etcd.
    for _ in range(4):
        restart(hosts)
    hosts.kill(0, 1, 2)
    folders = [hosts.folder / "data" / f"etcd-m{machine}" for machine in range(3)]
    disks = [folder.rename(f"{folder}.disk") for folder in folders]
    hosts.start(0, 1, 2)
    commit(hosts, "u")
    hosts.await_healthy()

    hosts.kill(0, 1, 2)
    folders[0].rename(f"{folders[0]}.later")
    disks[0].rename(folders[0])
    hosts.start(0, 1, 2)
    hosts.await_healthy()
    assert hosts.run("cat", "t").stdout == hosts.run("cat", "u").stdout == KEYS

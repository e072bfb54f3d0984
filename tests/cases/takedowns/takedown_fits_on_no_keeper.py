"""The keepers' disks are full, and etcd's have room. A takedown is larger than the keepers' reserve."""

from cases.takedowns import takedown_on_full_disks_stops_cluster


def show(control):
    return takedown_on_full_disks_stops_cluster.show(control, etcd_apart=True)

"""As `takedown-fits-on-no-keeper`, but the takedown follows at once, before the leader's next probe of the
keepers."""

from cases.takedowns import takedown_on_full_disks_stops_cluster


def show(control):
    return takedown_on_full_disks_stops_cluster.show(control, etcd_apart=True, at_once=True)

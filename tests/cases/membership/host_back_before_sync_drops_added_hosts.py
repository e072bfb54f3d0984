"""As `second-upgrade-drops-added-hosts`, but no `cluster sync` is run before the host returns."""

from cases.upgrades import second_upgrade_drops_added_hosts


def show(control):
    return second_upgrade_drops_added_hosts.show(control, sync=False)

"""As `firewall-is-no-crash`, but every job must go on without the silent node, whose input is shared."""

from cases.jobs import firewall_is_no_crash


def show(control):
    return firewall_is_no_crash.show(control, must_go_on=True)

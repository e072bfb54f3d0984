"""As `add-takes-node-that-has-died`, but the present leader has never heard from that node."""

from cases.membership import add_takes_node_that_has_died


def show(control):
    return add_takes_node_that_has_died.show(control, elects=True)

"""As `dead-node-costs-all-patience`, but the follower's machine loses power, so it sends nothing more."""

from cases.jobs import dead_node_costs_all_patience


def show(control):
    return dead_node_costs_all_patience.show(control, power_loss=True)

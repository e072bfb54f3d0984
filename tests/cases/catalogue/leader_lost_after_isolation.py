"""As `leader-lost-after-healed-cut`, but one follower is cut off from everyone. It shows only at times."""

from cases.catalogue import leader_lost_after_healed_cut


def show(control):
    return leader_lost_after_healed_cut.show(control, whole=True)

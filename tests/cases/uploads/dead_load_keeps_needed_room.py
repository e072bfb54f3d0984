"""As `new_leader_keeps_dead_load`, but the leader stays, and the next load is of another dataset. Once that
has failed for lack of room, the dead one must give way. In the control, it is of the same dataset."""

from cases.uploads import new_leader_keeps_dead_load


def show(control):
    return new_leader_keeps_dead_load.show(control, retry="d" if control else "other", new_leader=False)

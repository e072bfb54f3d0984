"""As `new_leader_keeps_overloaded_range`, but the next leader has just restarted, and so lacks the model that
the early plan came with."""

from cases.jobs import new_leader_keeps_overloaded_range


def show(control):
    return new_leader_keeps_overloaded_range.show(control, restarts=True)

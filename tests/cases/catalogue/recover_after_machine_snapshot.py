"""As `recover-after-snapshot`, but n0's whole machine returns to a snapshot, which leaves no trace."""

from cases.catalogue import recover_after_snapshot


def show(control):
    return recover_after_snapshot.show(control, whole=True)

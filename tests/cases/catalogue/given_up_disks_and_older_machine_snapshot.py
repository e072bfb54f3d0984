"""As `given-up-disks-and-machine-snapshot`, but all four commit a table between the snapshot and the loss of
n2 and n3. So those two know that n0 has gone back."""

from cases.catalogue import given_up_disks_outvote_commit


def show(control):
    return given_up_disks_outvote_commit.show(control, whole_machine=True, writes_since=True)

"""As `given-up-disks-outvote-commit`, but the snapshot also has the host's copy of the cluster's folder."""

from cases.catalogue import given_up_disks_outvote_commit


def show(control):
    return given_up_disks_outvote_commit.show(control, whole_machine=True)

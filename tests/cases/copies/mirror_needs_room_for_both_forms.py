"""The disks have room for a first night's commit, and for the mirrored table, but not for both at once. The
mirror must succeed. In the control, there is ample room."""

from cases.copies import mirror_without_room_never_ends


def show(control):
    return mirror_without_room_never_ends.show(control, must_succeed=True)

"""The steps of `freed_disks_still_called_full`, where links slow down under a drain's copies. The drain must
not fail for lack of etcd's quorum. The mark excuses no other failure. In the control, no disk was full."""

from cases.copies.freed_disks_still_called_full import drain_after_freeing


def show(control):
    failed, lost_quorum, saw = drain_after_freeing(control)
    assert lost_quorum or not failed, saw
    return lost_quorum, saw

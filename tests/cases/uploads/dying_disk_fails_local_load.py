"""As `dead_disk_fails_local_load`, but the load is the first to meet the dead disk. It must wait for its
patience all the same. In the control, the cluster has noticed the failure before."""

import time

from cases.rig.basics import ROOT, need_luck, until
from cases.rig.disks import shut_down_filesystem
from cases.rig.inputs import write_keys
from cases.rig.local import LocalCluster

PATIENCE = 10


def show(control):
    c = LocalCluster(7)
    c.give_own_disk("n6")
    need_luck(c.leader() != "n6", "n6 leads")
    for node in range(7):
        write_keys(f"{ROOT}/keys-n{node}", [b"key%d" % node])
    shut_down_filesystem("cluster/n6")
    if control:
        until(lambda: c.status()["nodes"][6]["disk_failed"], "the failure to be noticed")
    began = time.monotonic()
    status, _, said = c.attempt("load", "d", "--local", ROOT + "/keys-{node}", "--patience", f"{PATIENCE}s")
    took = time.monotonic() - began
    has_waited = status == 1 and took >= PATIENCE and "n6" in said
    return not has_waited, f"exit {status} after {took:.1f} s: {said[-250:]}"

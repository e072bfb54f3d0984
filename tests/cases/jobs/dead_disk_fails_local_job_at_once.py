"""A node's data disk dies, and a `--local` job is submitted. As for a node that is down, the job must wait
for its patience, so that the disk can be mounted again or replaced. In the control, the node is killed."""

import time

from cases.rig.basics import ROOT, until
from cases.rig.disks import shut_down_filesystem
from cases.rig.inputs import write_keys
from cases.rig.local import LocalCluster

PATIENCE = 15


def show(control):
    c = LocalCluster(7)
    c.give_own_disk("n6")
    for node in range(7):
        write_keys(f"{ROOT}/keys-n{node}", [b"key%d" % node])
    if control:
        c.kill("n6")
    else:
        shut_down_filesystem("cluster/n6")
        until(lambda: c.status()["nodes"][6]["disk_failed"], "the failure to be noticed")
    began = time.monotonic()
    status, _, said = c.attempt("submit", "t", "--local", ROOT + "/keys-{node}", "--patience", f"{PATIENCE}s")
    took = time.monotonic() - began
    has_waited = status == 1 and took >= PATIENCE and "n6" in said
    return not has_waited, f"exit {status} after {took:.0f} s: {said[-250:]}"

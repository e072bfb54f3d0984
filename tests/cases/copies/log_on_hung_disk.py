"""The leader's log lies on its own disk, which hangs. A later night must commit without that node. In the
control the log lies elsewhere, and in the variant a follower's disk hangs."""

import os

from sorted_keys import as_lines

from cases.rig.basics import ROOT
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster


def show(control, follower=False):
    c = MachineCluster(4, own_disks=True)
    c.stop(*range(4))
    for machine in range(0 if control else 4):
        log = f"c/n{machine}.log"
        os.unlink(log)
        os.symlink(f"{c.disk(machine)[0]}/log", log)
    c.start(*range(4))
    c.ready()
    old, new = url_keys("4M", 1), url_keys("100K", 2)
    c.write("old", old)
    c.must("submit", "t", "--shared", ROOT + "/in/*", "--mirror", "before-commit")
    c.write("new", new)
    c.freeze((c.leader_number() + follower) % 4)
    status, _, said = c.attempt("submit", "t", "--shared", ROOT + "/in/*", "--patience", "30s", timeout=150)
    is_right = status == 0 and c.must("cat", "t") == as_lines(sorted(old + new))
    return not is_right, f"submit exits {status}: {said[:99]}"

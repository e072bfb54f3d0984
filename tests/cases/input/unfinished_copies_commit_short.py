"""Each of five machines has its own copy of the shared folder. On n3 and n4, `rsync` was cut off in the
newest file, and left its temporary file, so their folders have the later times. The job must commit that
file, or fail and name it. In the control, all copies are whole."""

import shutil
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    shared = Path(ROOT, "data", "shared")
    for day in "monday", "tuesday":
        write(shared / day, [day.encode() + b"\n"])
    c = LocalCluster(5, inputs=[shared.parent])
    for name in "n3", "n4":
        shutil.copytree(shared, copy := Path(ROOT, name))
        if not control:
            (copy / "tuesday").rename(copy / ".tuesday.x7Gq2a")
        c.restart_gently(name, [(copy, shared)])
    status, _, said = c.attempt("submit", "t", "--shared", shared / "*", "--patience", "10s")
    if status != 0:
        return control or f"differ on {shared}/tuesday" not in said, f"exit {status}: {said[-300:]}"
    keys = c.keys("t")
    return keys != [b"monday", b"tuesday"], f"exit 0 with {keys}"

"""The only file of the folder `day0` was deleted. Two machines of five see an old copy that still has it. The
job must commit without that file, or fail and name it. In the control, no machine is stale."""

import shutil
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    shared, stale = Path(ROOT, "data", "shared"), Path(ROOT, "stale")
    for day in "day0", "day1":
        write(shared / day / "keys", [day.encode()])
    shutil.copytree(shared, stale)
    (shared / "day0" / "keys").unlink()
    c = LocalCluster(5, inputs=[shared.parent])
    for name in [] if control else ["n3", "n4"]:
        c.restart_gently(name, [(stale, shared)])
    status, _, said = c.attempt("submit", "t", "--shared", shared / "*" / "*", "--patience", "10s")
    if status != 0:
        return control or f"differ on {shared}/day0/keys" not in said, f"exit {status}: {said[-300:]}"
    keys = c.keys("t")
    return keys != [b"day1"], f"exit 0 with {keys}"

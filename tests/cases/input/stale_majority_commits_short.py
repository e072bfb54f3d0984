"""Two machines of three have a stale view of the shared folder, which lacks the newest file. The job must
commit that file or fail. In the control, one machine has that view."""

import shutil
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    shared, stale = Path(ROOT, "data", "shared"), Path(ROOT, "stale")
    write(shared / "monday", [b"monday\n"])
    shutil.copytree(shared, stale)
    write(shared / "tuesday", [b"tuesday\n"])
    c = LocalCluster(3, inputs=[shared.parent])
    for name in ["n0"] if control else ["n0", "n1"]:
        c.restart_gently(name, [(stale, shared)])
    status, _, said = c.attempt("submit", "t", "--shared", shared / "*", "--patience", "60s")
    if status != 0:
        return control, f"the job failed: {said[-300:]}"
    keys = c.keys("t")
    return b"tuesday" not in keys, f"exit 0 with {keys}"

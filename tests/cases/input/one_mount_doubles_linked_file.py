"""The shared folder has a file, and a link to it. One machine of five has a mount that follows links on the
server, as sshfs and Samba can, so it sees two files. The job must read the file once, or fail and name the
link. In the control, that mount shows links."""

import shutil
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    shared, view = Path(ROOT, "data", "shared"), Path(ROOT, "view")
    write(shared / "monday", [b"monday\n"])
    (shared / "newest").symlink_to("monday")
    shutil.copytree(shared, view, symlinks=control)
    c = LocalCluster(5, inputs=[shared.parent])
    c.restart_gently(f"n{c.follower()}", [(view, shared)])
    status, _, said = c.attempt("submit", "t", "--shared", shared / "*", "--patience", "10s")
    if status != 0:
        return control or f"differ on {shared}/newest" not in said, f"exit {status}: {said[-300:]}"
    keys = c.keys("t")
    return keys != [b"monday"], f"exit 0 with {keys}"

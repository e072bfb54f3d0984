"""The folder `parts` was joined into `whole/keys`, and then deleted. Two machines of three still see both.
The job must commit the key once, or fail and name the file. With `emptied`, only the folder's file was
deleted. In the control, no machine is stale."""

from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import mount_ext4, mount_snapshot
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control, emptied=False):
    shared, stale = Path(ROOT, "data", "shared"), Path(ROOT, "stale")
    mount_ext4(shared, 16, "-I 256")
    for folder in "parts", "whole":
        write(shared / folder / "keys", [b"key\n"])
    mount_snapshot(shared, stale)
    shell(f"rm -r {shared}/parts/{'keys' if emptied else ''}")
    c = LocalCluster(3, inputs=[shared.parent])
    for name in [] if control else ["n1", "n2"]:
        c.restart_gently(name, [(stale, shared)])
    status, _, said = c.attempt("submit", "t", "--shared", shared / "*" / "*", "--patience", "5s")
    if status != 0:
        return control or f"differ on {shared}/parts/keys" not in said, f"exit {status}: {said[-300:]}"
    keys = c.keys("t")
    return keys != [b"key"], f"exit 0 with {keys}"

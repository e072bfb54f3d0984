"""n0 and n1 of five still mount an old copy of a backup's folder, which lacks a night and a takedown. The
real one stalls. A restore must fail or wait. In the control it answers, and the restore must succeed."""

import threading
from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount
from cases.rig.local import LocalCluster


def show(control):
    shared, old = Path(ROOT, "shared"), Path(ROOT, "old")
    shared.mkdir()
    c = LocalCluster(5, inputs=[shared], outputs=[shared])
    c.must("submit", "t", stdin=b"a\nhidden\n")
    c.must("backup", "t", shared / "t")
    shell(f"cp -a {shared} {old}")
    c.must("merge", "t", stdin=b"b\n")
    c.must("takedown", "add", "t", "--prefix", "hidden")
    c.must("backup", "t", shared / "t")
    mount = Mount(shared, Path(ROOT, "view"))
    for node in range(5):
        c.restart_gently(f"n{node}", [(old if node < 2 else mount.place, shared)])
    if not control:
        mount.hang()
        threading.Timer(45, mount.resume).start()
    status, _, said = c.attempt("restore", "copy", shared / "t")
    if status != 0:
        return control or "mount" not in said, f"exit {status}: {said}"
    keys = c.attempt("cat", "copy")[1]
    return keys != b"a\nb\n", f"the restored table has {keys!r}"

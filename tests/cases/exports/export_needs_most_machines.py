"""All four machines saw an output root, and two then lose their mount of it. The other two could write an
export, so it should succeed. In the control, only one loses it."""

from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.exports import exported_text
from cases.rig.local import LocalCluster


def show(control):
    shared, bare = Path(ROOT, "shared"), Path(ROOT, "bare")
    shell(f"mkdir {shared} {bare}")
    c = LocalCluster(4, memory="256M", outputs=[shared])
    c.must("submit", "t", stdin=b"a\n")
    c.must("export", "t", shared / "first", "--shared")
    for name in ["n3"] if control else ["n2", "n3"]:
        c.restart_gently(name, [(bare, shared)])
    status, _, said = c.attempt("export", "t", shared / "e", "--shared")
    return exported_text(shared / "e") != b"a\n", f"exit {status}: {said[-300:]}"

"""After a first export, three machines of five come back with an old mount at the root's path. Later exports
must go where the first did. In the control, only one does."""

from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.exports import exported_text
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    shared, old = Path(ROOT, "shared"), Path(ROOT, "old")
    shell(f"mkdir {shared} {old}")
    c = LocalCluster(5, outputs=[shared])
    c.must("submit", "t", stdin=(text := url_text("a", 1000)))
    c.must("export", "t", shared / "first", "--shared")
    for node in range(1 if control else 3):
        c.restart_gently(f"n{node}", [(old, shared)])
    status, _, said = c.attempt("export", "t", shared / "e", "--shared", "--parts", 10)
    is_there, strays = exported_text(shared / "e") == sorted_text(text), list(old.iterdir())
    return status != 0 or not is_there or bool(strays), f"exit {status}: {said}; on the old mount: {strays}"

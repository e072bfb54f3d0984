"""After a first export, three machines of five come back with an old mount at the root's path. That looks
like a move to a new server, so the next export must go where the first did, or fail clearly. Once the
operator has named the root, it must go there. In the control, only one does, and nothing is named."""

from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.exports import asks_for_root, exported_text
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
    if not control and asks_for_root(status, said):
        c.must("output-root", "set", shared, "--node", "n4")
        status, _, said = c.attempt("export", "t", shared / "e", "--shared", "--parts", 10)
    is_there, strays = exported_text(shared / "e") == sorted_text(text), list(old.iterdir())
    return status != 0 or not is_there or bool(strays), f"exit {status}: {said}; on the old mount: {strays}"

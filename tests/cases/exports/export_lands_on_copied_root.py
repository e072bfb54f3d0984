"""An output root is copied to a new server, hidden files and all, and three machines of five still mount the
old one. An export must be whole on the new server, or fail clearly. Once the operator has named that server,
it must be whole there. In the control, all machines mount it."""

from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.exports import asks_for_root, exported_text
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    shared, new = Path(ROOT, "shared"), Path(ROOT, "new")
    c = LocalCluster(5, outputs=[shared])
    c.must("submit", "t", stdin=(text := url_text("a", 1000)))
    c.must("export", "t", shared / "first", "--shared")
    shell(f"cp -a {shared} {new}")
    for node in range(0 if control else 3, 5):
        c.restart_gently(f"n{node}", [(new, shared)])
    status, _, said = c.attempt("export", "t", shared / "unnamed", "--shared")
    if exported_text(new / "unnamed") != sorted_text(text) and (control or not asks_for_root(status, said)):
        return True, f"not on the new server, with exit {status}: {said}"
    c.must("output-root", "set", shared, "--node", "n4")
    c.must("export", "t", shared / "named", "--shared", "--parts", 10)
    return exported_text(new / "named") != sorted_text(text), f"before it was named: {said}"

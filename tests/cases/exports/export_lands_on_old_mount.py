"""All three machines saw an output root. One then mounts a new, empty server there, the others keep the old
one, and nobody runs `output-root set`. An export must be on the new server, or fail clearly. In the control,
two mount it."""

from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.exports import asks_for_root, exported_text
from cases.rig.local import LocalCluster


def show(control):
    shared, new = Path(ROOT, "shared"), Path(ROOT, "new")
    shell(f"mkdir {shared} {new}")
    c = LocalCluster(3, memory="256M", outputs=[shared])
    c.must("submit", "t", stdin=b"a\n")
    c.must("export", "t", shared / "first", "--shared")
    for name in ["n1", "n2"] if control else ["n2"]:
        c.restart_gently(name, [(new, shared)])
    status, _, said = c.attempt("export", "t", shared / "e", "--shared")
    is_there = exported_text(new / "e") == b"a\n"
    return not is_there and not asks_for_root(status, said), f"exit {status}; on the new server: {is_there}"

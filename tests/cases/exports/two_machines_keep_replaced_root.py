"""All five machines saw an output root. Three then mount a new, empty server there, and nobody runs
`output-root set`. An export must be on the new server, or fail clearly. In the control, the root is set.
Variant `stalled`: the new server has a copy of the old one, and hangs."""

from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount
from cases.rig.exports import asks_for_root, exported_text
from cases.rig.local import LocalCluster


def show(control, stalled=False):
    shared, new = Path(ROOT, "shared"), Path(ROOT, "new")
    shell(f"mkdir {shared} {new}")
    mount = Mount(new, Path(ROOT, "view"))
    c = LocalCluster(5, memory="256M", outputs=[shared])
    c.must("submit", "t", stdin=b"a\n")
    c.must("export", "t", shared / "first", "--shared")
    if stalled:
        shell(f"cp -a {shared}/. {new}")
    for name in "n2", "n3", "n4":
        c.restart_gently(name, [(mount.place, shared)])
    if control:
        c.must("output-root", "set", shared, "--node", "n2")
    elif stalled:
        mount.hang()
    status, _, said = c.attempt("export", "t", shared / "e", "--shared")
    mount.resume()
    is_there = exported_text(new / "e") == b"a\n"
    return not is_there and not asks_for_root(status, said), f"exit {status}; on the new server: {is_there}"

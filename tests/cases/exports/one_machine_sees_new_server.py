"""All three machines saw an output root on a server. One then mounts a new, empty server there, and nobody
runs `output-root set`. An export must fail clearly. Once all have moved and the root is set, a machine that
falls back to the old server, or loses its mount, must stop no export. In the control, none moves at first."""

from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount
from cases.rig.exports import asks_for_root, exported_text
from cases.rig.local import LocalCluster


def show(control):
    shell("mkdir old new bare")
    shared, new = Mount("old", Path(ROOT, "shared")).place, Mount("new", Path(ROOT, "view")).place
    c = LocalCluster(3, memory="256M", outputs=[shared])
    c.must("submit", "t", stdin=b"a\n")
    c.must("export", "t", shared / "first", "--shared")
    if not control:
        c.restart_gently("n2", [(new, shared)])
    status, _, said = c.attempt("export", "t", shared / "e", "--shared")
    if not (status == 0 if control else asks_for_root(status, said) and not Path("old/e").exists()):
        return True, f"exit {status}: {said[-300:]}"

    for name in "n0", "n1", "n2":
        c.restart_gently(name, [(new, shared)])
    c.must("output-root", "set", shared)
    for target, binds in ("stale", []), ("unmounted", [(Path(ROOT, "bare"), shared)]):
        c.restart_gently("n2", binds)
        status, _, error = c.attempt("export", "t", shared / target, "--shared")
        if exported_text(Path("new", target)) != b"a\n":
            return True, f"beside one {target} machine, exit {status}: {error[-300:]}"
    return False, said[-300:]

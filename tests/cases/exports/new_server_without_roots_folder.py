"""As `one_machine_sees_new_server`, but the output root is a folder on the mount, `shared/exports`. One
machine has moved to a new, empty server, which lacks that folder. An export must fail clearly, and not land
on the old server. In the control, the new server has an empty folder of that name."""

from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount
from cases.rig.exports import asks_for_root
from cases.rig.local import LocalCluster


def show(control):
    shell("mkdir -p old/exports new" + "/exports" * control)
    shared, new = Mount("old", Path(ROOT, "shared")).place, Mount("new", Path(ROOT, "view")).place
    c = LocalCluster(3, memory="256M", outputs=[root := shared / "exports"])
    c.must("submit", "t", stdin=b"a\n")
    c.must("export", "t", root / "first", "--shared")
    c.restart_gently("n2", [(new, shared)])
    status, _, said = c.attempt("export", "t", root / "e", "--shared")
    is_on_old = Path("old/exports/e").exists()
    saw = f"exit {status}: {said[-300:]}; on the old server: {is_on_old}"
    return is_on_old or not asks_for_root(status, said), saw

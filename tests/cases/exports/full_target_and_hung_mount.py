"""An export's target is too small, and one node's mount of it hangs. The export must end with the error of
the other nodes. In the control the mount works."""

from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    shared = Path(ROOT) / "shared"
    shell(f"mkdir {shared} && mount -t tmpfs -o size=64k small {shared}")
    mount = Mount(shared, Path(ROOT) / "view")
    cluster = LocalCluster(3, memory="256M", outputs=[shared])
    cluster.restart_gently("n2", [(mount.place, shared)])
    cluster.must("submit", "t", stdin=url_text("a", 40_000))
    if not control:
        mount.hang()
    status, _, said = cluster.attempt("export", "t", shared / "e", "--shared", timeout=50)
    mount.resume()
    return status != 1 or "space" not in said, f"exit {status}: {said}"

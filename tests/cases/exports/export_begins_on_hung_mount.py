"""The mount of the target hangs on the node that is first asked to begin an export. The others must write it.
In the control the mount works."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    shared = Path(ROOT) / "shared"
    shared.mkdir()
    mount = Mount(shared, Path(ROOT) / "view")
    cluster = LocalCluster(3, memory="256M", outputs=[shared])
    cluster.restart_gently("n0", [(mount.place, shared)])
    cluster.must("submit", "t", "--part-size", "200K", stdin=(text := url_text("a", 40_000)))
    if not control:
        mount.hang()
    status, _, said = cluster.attempt("export", "t", shared / "e", "--shared", timeout=80)
    mount.resume()
    written = b"".join(part.read_bytes() for part in sorted((shared / "e").glob("part-*")))
    return status != 0 or written != sorted_text(text), f"exit {status}: {said}"

"""One node's mount of the target hangs, as a hard NFS mount does when cut off. In the control it works."""

import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    shared = folder / "shared"
    shared.mkdir()
    mount = Mount(shared, folder / "view")
    cluster = LocalCluster(4, memory="256M", outputs=[shared])
    cluster.restart_gently("n2", [(mount.place, shared)])
    cluster.must(
        "submit",
        "t",
        "--part-size",
        "200K",
        "--mirror",
        "before-commit",
        stdin=(text := url_text("a", 80_000)),
    )
    if not control:
        mount.hang()
    began = time.time()
    status, _, said = cluster.attempt("export", "t", shared / "e", "--shared", timeout=180)
    states = [node["state"] for node in cluster.status()["nodes"]]
    if status is None:
        return True, f"the export has not ended after 180 s, and says nothing; nodes are {states}"
    if status != 0:
        return True, f"the export failed, though three nodes reach the target: {said}"
    if b"".join(p.read_bytes() for p in sorted((shared / "e").glob("part-*"))) != sorted_text(text):
        return True, "wrong keys"
    return False, f"exported in {time.time() - began:.1f} s"

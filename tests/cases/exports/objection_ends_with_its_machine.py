"""Two machines of three see an old copy of the shared folder, which lacks a file. The third objects, and the
job waits. Then that machine's mount breaks. The job must commit the file, or fail and name it. In the
control, the mount stays sound."""

import shutil
from pathlib import Path

from cases.rig.basics import ROOT, until
from cases.rig.disks import Mount
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    shared, fresh = Path(ROOT, "data", "shared"), Path(ROOT, "fresh")
    write(shared / "monday", [b"monday\n"])
    shutil.copytree(shared, fresh)
    write(fresh / "tuesday", [b"tuesday\n"])
    mount = Mount(fresh, f"{ROOT}/view")
    c = LocalCluster(3, inputs=[shared.parent])
    c.restart_gently(f"n{c.follower()}", [(mount.place, shared)])
    job = c.detach("submit", "t", "--shared", shared / "*", "--patience", "10s")
    until(lambda: "differ on" in c.must("job", "status", job, "--json").decode(), "the objection")
    if not control:
        mount.close()
    status, _ = c.follow(job, 40)
    if status.get("state") != "committed":
        return f"differ on {shared}/tuesday" not in str(status.get("error")), str(status.get("error"))
    keys = c.keys("t")
    return keys != [b"monday", b"tuesday"], f"committed {keys}"

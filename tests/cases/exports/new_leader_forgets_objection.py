"""As objection-ends-with-its-machine, but the leader is replaced too, once the objector's mount has broken.
There are four machines, so that most can list meanwhile. The job must commit the file, or fail and name it.
In the control, the leader stays."""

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
    c = LocalCluster(4, inputs=[shared.parent])
    c.restart_gently(f"n{c.follower()}", [(mount.place, shared)])
    job = c.detach("submit", "t", "--shared", shared / "*", "--patience", "15s")
    until(lambda: "differ on" in c.must("job", "status", job, "--json").decode(), "the objection")
    mount.close()
    if not control:
        c.restart_gently(c.leader())
    status, _ = c.follow(job, 60)
    if status.get("state") != "committed":
        return f"differ on {shared}/tuesday" not in str(status.get("error")), str(status.get("error"))
    keys = c.keys("t")
    return keys != [b"monday", b"tuesday"], f"committed {keys}"

"""One machine, n0, has a stale view of the shared folder that still has a deleted day. It does not lead. Each
of the two sound machines takes a second or two to list the folder, and two finished folders are renamed into
it meanwhile. With one machine at fault the job must commit. In the control, nothing arrives."""

import os
import time
from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount, mount_ext4, mount_snapshot
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    shared, store = Path(ROOT, "data", "shared"), Path(ROOT, "store")
    shared.mkdir(parents=True)
    mount_ext4(store, 16, "-I 256")
    for number in range(5):
        write(store / "day1" / str(number), [url_text(f"gone{number}", 10)])
    write(store / "day2" / "keys", [url_text("2", 1000)])
    mount_snapshot(store, "stale")
    shell("rm -r store/day1")
    for name in ("first", "second"):
        write(store / ".drafts" / name / "keys", [url_text(name, 10)])
    mounts = {name: Mount(store, f"{ROOT}/view-{name}") for name in ("n1", "n2")}
    c = LocalCluster(3, inputs=[shared.parent])
    for name in ("n1", "n2", "n0"):
        c.restart_gently(name, [(mounts[name].place if name in mounts else f"{ROOT}/stale", shared)])
    while (leader := c.leader()) == "n0":
        c.restart_gently("n0", [(f"{ROOT}/stale", shared)])

    def deliver(name):
        if not control:
            os.rename(store / ".drafts" / name, store / name)

    mounts[leader].hang()
    job = c.detach("submit", "t", "--shared", shared / "*" / "*", "--patience", "20s")
    time.sleep(1)
    deliver("first")
    mounts[other := "n1" if leader == "n2" else "n2"].hang()
    mounts[leader].resume()
    time.sleep(2)
    deliver("second")
    mounts[other].resume()
    status, _ = c.follow(job, 40)
    if status.get("state") != "committed":
        logged = c.log_lines(leader, "stale_view")
        return True, f"{status.get('state')}: {str(status.get('error'))[:200]} {logged}"
    count = len(c.keys("t"))
    return count not in (1000, 1010, 1020), f"committed {count} keys"

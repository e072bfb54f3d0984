"""One machine, n0, has a stale view of the shared folder, without `day2`. It does not lead. Each of the two
sound machines takes a second or two to list the folder, and two finished files are renamed into `day2`
meanwhile. The job must fail, or commit all that was there before it. In the control, no file arrives."""

import os
import time
from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    shared, store = Path(ROOT, "data", "shared"), Path(ROOT, "store")
    shared.mkdir(parents=True)
    write(store / "day1" / "keys", [url_text("1", 1000)])
    shell("cp -a store stale")
    write(store / "day2" / "keys", [url_text("2", 1000)])
    mounts = {name: Mount(store, f"{ROOT}/view-{name}") for name in ("n1", "n2")}
    c = LocalCluster(3, inputs=[shared.parent])
    for name in ("n1", "n2", "n0"):
        c.restart_gently(name, [(mounts[name].place if name in mounts else f"{ROOT}/stale", shared)])
    while (leader := c.leader()) == "n0":
        c.restart_gently("n0", [(f"{ROOT}/stale", shared)])

    def deliver(name):
        if not control:
            os.rename(write(store / ".draft", [url_text(name, 10)]), store / "day2" / name)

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
        return False, f"{status.get('state')}: {str(status.get('error'))[:200]}"
    count = len(c.keys("t"))
    return count < 2000, f"committed {count} keys, where the folder had 2000 before the job"

"""One machine, n0, has a stale view of the shared folder, without `day2`. It does not lead. As a job begins,
the leader's mount takes two seconds to answer, and a finished file arrives meanwhile. With one machine at
fault the job must commit. In the control, no file arrives."""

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
    mounts[leader].hang()
    job = c.detach("submit", "t", "--shared", shared / "*" / "*", "--patience", "20s")
    time.sleep(1)
    if not control:
        os.rename(write(store / ".draft", [url_text("new", 10)]), store / "day2" / "new")
    time.sleep(1)
    mounts[leader].resume()
    status, _ = c.follow(job, 40)
    if status.get("state") != "committed":
        return True, f"{status.get('state')}: {str(status.get('error'))[:200]}"
    count = len(c.keys("t"))
    return count not in (2000, 2010), f"committed {count} keys, where the folder had 2000 before the job"

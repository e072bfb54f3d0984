"""One machine, n0, lacks the old folder `day2`. A writer keeps making temporary dot files there and in the
parent. Each machine takes a second or two to list, and three finished folders are renamed in meanwhile. The
job may fail, but not commit without `day2`. In the control, n0 is not stale."""

import os
import threading
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    shared, store, empty = Path(ROOT, "data", "shared"), Path(ROOT, "store"), Path(ROOT, "empty")
    shared.mkdir(parents=True)
    empty.mkdir()
    write(store / "day1" / "keys", [url_text("1", 1000)])
    write(store / "day2" / "keys", [url_text("day2", 1000)])
    for name in "abc":
        for number in range(3):
            write(Path(ROOT, name, f"k{number}"), [url_text(f"{name}{number}", 10)])
    mounts = {name: Mount(store, f"{ROOT}/view-{name}") for name in ("n0", "n1", "n2")}
    c = LocalCluster(3, inputs=[shared.parent])

    def restart(name):
        hidden = [(empty, shared / "day2")] * (name == "n0" and not control)
        c.restart_gently(name, [(mounts[name].place, shared), *hidden])

    for name in ("n1", "n2", "n0"):
        restart(name)
    while (leader := c.leader()) == "n0":
        restart("n0")
    other = "n1" if leader == "n2" else "n2"

    def keep_busy():
        while True:
            for folder in store / "day2", store:
                (folder / ".tmp").touch()
                os.remove(folder / ".tmp")
            time.sleep(0.002)

    threading.Thread(target=keep_busy, daemon=True).start()
    mounts[leader].hang()
    job = c.detach("submit", "t", "--shared", shared / "*" / "*", "--patience", "30s")
    time.sleep(1)
    os.rename("a", store / "a")
    mounts[other].hang()
    mounts["n0"].hang()
    mounts[leader].resume()
    for name, node in ("b", other), ("c", "n0"):
        time.sleep(1.5)
        os.rename(name, store / name)
        mounts[node].resume()
    status, _ = c.follow(job, 50)
    if status.get("state") != "committed":
        return False, f"{status.get('state')}: {str(status.get('error'))[:300]}"
    keys = c.keys("t")
    count = sum(b"/day2/" in key for key in keys)
    return count < 1000, f"committed {len(keys)} keys, {count} of day2's 1000"

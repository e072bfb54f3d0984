"""Three of four machines are restored from a backup. The fourth kept its disk, and starts a little later
than they do."""

import os
import shutil
import time

from faults.network import tool

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines

N = 4
RESTORED = 3
LATE = 10


def show(control):
    c = HostCluster(N)
    keys = url_lines("real", 20000)
    c.put("index", keys, "--mirror", "before-commit")
    c.stop(*range(N))
    tool("cp", "-a", c.data, ROOT + "/backup")
    c.start(*range(N))
    c.ready()
    c.put("later", url_lines("later", 2000), "--mirror", "before-commit")
    c.must("takedown", "add", "index", "--prefix", "org,real07)")
    want = sorted_lines([key for key in keys if not key.startswith(b"org,real07)")])
    assert c.must("cat", "index") == want
    c.stop(*range(N), kill=True)
    for i in range(RESTORED):
        for folder in c.disk(i):
            shutil.rmtree(folder, ignore_errors=True)
            if os.path.exists(saved := f"{ROOT}/backup/{os.path.basename(folder)}"):
                tool("cp", "-a", saved, folder)
    if control:
        c.start(*range(RESTORED, N))
        time.sleep(1)
    c.start(*range(RESTORED))
    time.sleep(0 if control else LATE)
    c.start(*range(N))
    c.ready()
    time.sleep(3)
    for i in range(N):
        c.show_events(i, "keeper_doubtful", 1)
    c.attempt("cluster", "status", show=True)
    tables, got = c.tables(), c.must("cat", "index")
    if tables == ["index", "later"] and got == want:
        return False, "the newest surviving state is used"
    kept = [node["later_records"] for node in c.status()["nodes"] if node["later_records"]]
    return (
        True,
        f"all nodes run; tables {tables}, {got.count(b'org,real07)')} "
        f"taken-down keys are served, later-records: {kept}",
    )

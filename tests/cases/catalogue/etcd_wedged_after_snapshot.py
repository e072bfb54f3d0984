"""One machine returns from a disk snapshot, and later all start at once."""

import os
import shutil
import time

from cases.rig.basics import ROOT, say
from cases.rig.disks import Disk
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = HostCluster(4, start=False)
    disk = Disk(c, 0)
    c.start(*range(4))
    c.ready()
    keys = url_lines("a", 1000)
    c.put("index", keys, "--mirror", "before-commit")

    def terms():
        return say(
            "etcd term and index:",
            [(s["raftTerm"], s["raftIndex"]) if (s := c.etcd_status(i)) else None for i in range(3)],
        )

    c.stop(0)
    disk.snapshot()
    c.start(0)
    c.ready()
    say("n2 is off for a while, and n1 restarts a few times")
    c.stop(2)
    for night in range(4):
        c.stop(1, kill=True)
        time.sleep(3)
        c.start(1)
        c.ready()
        c.put("other", url_lines("b", 100, night))
    terms()
    say("n1 is off; n0 returns" + ("" if control else " from its snapshot") + ", and n2 returns")
    c.stop(0, 1, kill=True)
    if not control:
        disk.restore()
    c.start(0, 2)
    c.ready()
    c.put("later", keys)
    terms()
    say("a power cut, after which all start")
    c.stop(*range(4), kill=True)
    c.start(*range(4))
    start = time.time()
    if c.ready(150, must=False):
        return c.attempt("cat", "later")[1] != sorted_lines(
            keys
        ), f"all serve after {time.time() - start:.0f} s"
    terms()
    c.attempt("cluster", "status", show=True)
    code = c.attempt("cat", "index")[0]
    for i in range(3):
        c.show_events(i, "etcd_", 2)
    if code == 0:
        return False, "the cluster serves, but not every member is up"
    say("the last resort of docs/catalogue.md")
    c.stop(*range(4), kill=True)
    for i in range(3):
        for name in os.listdir(c.disk(i)[1]):
            shutil.move(f"{c.disk(i)[1]}/{name}", f"{ROOT}/away-{i}-{name}")
    c.start(*range(4))
    mended = c.ready(30, must=False) and c.attempt("cat", "later")[1] == sorted_lines(keys)
    return (
        True,
        f"all nodes run, but cat exits {code} after 150 s; emptying "
        f"etcd by hand {'mends' if mended else 'does NOT mend'} it",
    )

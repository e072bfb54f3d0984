"""Four machines. n2 and n3 are given up, and a commit follows. After a blackout n2 and n3
return after all, n0 returns from a disk snapshot, and n1 is a little late."""

import shutil
import time

from cases.rig.basics import say
from cases.rig.disks import Disk
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control, whole_machine=False, writes_since=False):
    c = HostCluster(4, start=False)
    disk = Disk(c, 0, 400)
    c.start(*range(4))
    c.ready()
    old, new = url_lines("old", 5000), url_lines("new", 5000)
    c.put("index", old, "--mirror", "before-commit")
    c.stop(0)
    disk.snapshot()
    shutil.copytree(c.etc(0), c.etc(0) + ".snapshot")
    c.start(0)
    c.ready()
    if writes_since:
        c.put("since", url_lines("since", 10))
    c.stop(2, 3, kill=True)
    c.must("cluster", "recover", "--without", "n2,n3", show=True)
    c.put("index", new, "--mirror", "before-commit", "--from-scratch")
    c.stop(0, 1, kill=True)
    if not control:
        disk.restore()
        if whole_machine:
            shutil.rmtree(c.etc(0))
            shutil.copytree(c.etc(0) + ".snapshot", c.etc(0))
    c.start(0, 2, 3)
    time.sleep(5)
    first = c.attempt("cat", "index")

    def name(got):
        return f"exit {got[0]}" if got[0] else "version 2" if got[1] == sorted_lines(new) else "version 1"

    if whole_machine and first[0] == 0 and first[1] != sorted_lines(new):
        return True, f"version 2 was confirmed; cat gives {name(first)} with n1 down"
    if first[0] == 0:
        c.put("other", url_lines("other", 100))
    c.start(1)
    c.ready(45, must=False)
    c.attempt("cluster", "status", show=True)
    last = c.attempt("cat", "index")
    say("tables", c.tables(), "(other was confirmed)" if first[0] == 0 else "")
    bug = any(got[0] == 0 and got[1] != sorted_lines(new) for got in (first, last))
    return (
        bug,
        f"version 2 was confirmed; cat gives {name(first)} with n1 "
        f"down, and {name(last)} once it is back; tables {c.tables()}",
    )

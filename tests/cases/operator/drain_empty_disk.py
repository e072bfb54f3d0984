"""One machine is down, and another has started without its data disk. The second is drained."""

import os
import time

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = HostCluster(7)
    keys = url_lines("a", 400000)
    c.put("index", keys, "--mirror", "before-commit")
    time.sleep(3)
    held = [{name for _, _, names in os.walk(c.disk(i)[0] + "/data") for name in names} for i in range(7)]
    members = [int(member["machine"][1:]) for member in c.config()["etcd"]]
    down, drained = next(
        (a, b) for a in range(7) for b in range(7) if a != b and b not in members and held[a] & held[b]
    )
    c.stop(down, drained, kill=True)
    if not control:
        os.rename(c.disk(drained)[0], ROOT + "/not-mounted")
    c.start(drained)
    c.ready()
    code = c.attempt("cluster", "drain", f"n{drained}", "--retire", show=True)[0]
    c.attempt("ls", show=True)
    whole = c.attempt("cat", "index")[1] == sorted_lines(keys)
    return (
        code == 0 and not whole,
        f"the drain exited {code}, and the table is {'whole' if whole else 'unreadable'}",
    )

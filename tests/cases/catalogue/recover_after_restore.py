"""Three machines. n2 lags, n0 is restored from a backup, and n1 is given up. Then n1 returns after all."""

import glob
import os
import shutil
import time

from faults.network import tool

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = HostCluster(3)
    old, new = url_lines("old", 5000), url_lines("new", 5000)
    c.put("index", old, "--mirror", "before-commit")
    c.stop(*range(3))
    tool("cp", "-a", c.data, ROOT + "/backup")
    c.start(*range(3))
    c.ready()
    c.stop(2)
    c.put("index", new, "--mirror", "before-commit", "--from-scratch")
    c.stop(0, 1, kill=True)
    for folder in [] if control else c.disk(0):
        shutil.rmtree(folder)
        tool("cp", "-a", f"{ROOT}/backup/{os.path.basename(folder)}", folder)
    c.start(0, 2)
    c.must("cluster", "add", c.host(3))  # etcd has no quorum, and recover needs a free machine
    c.install(3)
    c.start(3)
    time.sleep(8)
    for _ in range(2):
        status, _, said = c.attempt("cluster", "recover", "--without", "n1", show=True)
        assert ("The records of n0 are restored" in said) != control, "recover must say what it knows"
        if status == 0:
            break
    code, out, err = c.attempt("cat", "index", show=False)
    c.start(1)
    c.ready(60, must=False)
    c.attempt("cluster", "status", show=True)
    last = c.attempt("cat", "index")
    kept = glob.glob(c.data + "/n1/later-records/*/data/*/segment-*")

    def name(code, out):
        return f"exit {code}" if code else "version 2" if out == sorted_lines(new) else "version 1"

    return code == 0 and out != sorted_lines(new), (
        f"version 2 was confirmed; after recover, cat gives {name(code, out)}, and "
        f"with n1 back {name(*last[:2])}; {len(kept)} segments are in later-records"
    )

"""A second cluster is made from a backup, as docs/backup.md says. One of its folders is later mounted on a
node of the first."""

import os
import shutil
import time

from faults.network import tool

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    real = HostCluster(4, name="real")
    real.put("index", url_lines("k", 2000), "--mirror", "before-commit")
    real.stop(*range(4))
    other = HostCluster(4, name="other", start=False)
    os.makedirs(other.data)
    for i in range(4):
        tool("tar", "-C", real.data, "-cf", f"{ROOT}/n{i}.tar", f"n{i}")
        if not control:  # the control's second cluster begins empty
            tool("tar", "-C", other.data, "-xf", f"{ROOT}/n{i}.tar")
    for c in real, other:
        c.start(*range(4))
        c.ready()
    other.put("scratch", url_lines("s", 10))
    keys = url_lines("new", 2000)
    real.put("later", keys, "--mirror", "before-commit")
    real.must("takedown", "add", "index", "--prefix", "org,k0")
    before = real.tables(), len(real.must("cat", "index").splitlines())
    other.stop(*range(4))
    real.stop(*range(4))
    os.rename(real.disk(0)[0], ROOT + "/own-n0")
    os.rename(other.disk(0)[0], real.disk(0)[0])
    real.start(*range(4))
    real.ready(20, must=False)
    time.sleep(8)
    real.attempt("cluster", "status", show=True)
    during = real.tables(), len(real.attempt("cat", "index")[1].splitlines())
    real.stop(*range(4))
    shutil.rmtree(real.disk(0)[0])
    os.rename(ROOT + "/own-n0", real.disk(0)[0])
    real.start(*range(4))
    real.ready(20, must=False)
    real.attempt("cluster", "status", show=True)
    after = real.tables(), len(real.attempt("cat", "index")[1].splitlines())
    return (
        not before == during == after,
        f"tables and keys of index: {before} before, {during} "
        f"with the wrong folder, {after} with the right one back",
    )

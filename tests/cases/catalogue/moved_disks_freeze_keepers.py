"""A cluster of seven has had its secrets rotated and one keeper replaced. Its hosts then get new addresses,
and the operator does as `cluster status` advises: `cluster init` with the new hosts in the same order, no
etcd-* folders, and the nodes start on their data folders. The control starts them on copies of those.

The keepers must be those that the cluster file and `cluster status` name, and `cluster replace` must move a
keeper, even from a dead machine."""

import os
import shutil

from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines

N = 7


def show(control):
    old = HostCluster(N, name="old")
    old.put("index", url_lines("k", 2000), "--mirror", "before-commit")
    old.must("cluster", "rotate")
    old.must("cluster", "rotate", "--finish")
    old.must("cluster", "replace", "n1", "n6")
    old.stop(*range(N))

    c = HostCluster(N, name="new", start=False)
    os.makedirs(c.data)
    for machine in range(N):
        if control:
            shutil.copytree(old.disk(machine)[0], c.disk(machine)[0])
        else:
            os.rename(old.disk(machine)[0], c.disk(machine)[0])
    c.start(*range(N))
    c.ready(20, must=False)
    c.must("verify", "index")
    behind = [node["name"] for node in c.status()["nodes"] if node["keeper"] and not node["caught_up"]]

    c.destroy(3)
    status, _, said = c.attempt("cluster", "replace", "n3", timeout=40, show=True)
    c.attempt("cluster", "status", show=True)
    return (
        bool(behind) or status != 0,
        f"keepers that stay behind: {behind}; `cluster replace n3` exits {status}: {said[-160:]}",
    )

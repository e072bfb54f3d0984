"""Each of four hosts has two nodes. One host dies for good, and the operator runs `cluster replace` on the
node that was its keeper. In the control that host has only the one node.

`cluster replace` moves a keeper and etcd member even from a dead machine, or drops the keeper if no other
machine is free and three remain."""

import shutil

from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines

DEAD = 3


def show(control):
    c = HostCluster(4, start=False)
    seconds = [0, 1, 2] if control else [0, 1, 2, DEAD]
    for machine in seconds:
        c.must("cluster", "add", c.host(machine))
    nodes = range(4 + len(seconds))
    for node in nodes:
        c.install(node)
    c.start(*nodes)
    c.ready()
    c.put("index", url_lines("k", 2000), "--mirror", "before-commit")

    for node in nodes:
        if c.config()["nodes"][node]["machine"] == f"m{DEAD}":
            c.stop(node, kill=True)
            shutil.rmtree(c.disk(node)[0])
    c.ready()
    status, _, said = c.attempt("cluster", "replace", f"n{DEAD}", timeout=60, show=True)
    c.attempt("cluster", "status", show=True)
    dead = [node["name"] for node in c.status()["nodes"] if node["keeper"] and node["state"] != "up"]
    return status != 0 or bool(dead), f"replace exits {status}; dead keepers after it: {dead}: {said[-160:]}"

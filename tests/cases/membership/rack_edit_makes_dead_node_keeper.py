"""A cluster of eight hosts has one down, which is no keeper. The operator names the racks in the cluster
file and runs `cluster sync`, which makes that host a keeper, though another of its rack runs. Then
`cluster replace` is to move a healthy keeper. In the control all hosts are up.

An edit of the racks moves keepers out of a fatal rack, and with one machine down `cluster replace` works."""

import json

from cases.rig.basics import say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines

RACKS = "aaacbbcc"


def show(control):
    c = HostCluster(8)
    c.put("index", url_lines("k", 2000), "--mirror", "before-commit")
    c.must("cluster", "sync")
    config = c.config()
    say(config["keepers"])
    if not control:
        c.kill(3)
    for node, rack in zip(config["nodes"], RACKS):
        node["rack"] = rack
    c.file.write_text(json.dumps(config))
    c.must("cluster", "sync", show=True)
    c.attempt("cluster", "status", show=True)
    status, _, said = c.attempt("cluster", "replace", "n4", timeout=45, show=True)
    c.attempt("cluster", "status", show=True)
    return status != 0, f"replace exits {status}: {said[-200:]}"

"""An etcd member has been moved to n1. That machine is later lost, and given up with `cluster recover`.
Before replacing it, the operator drains a healthy node that is no keeper and has no member. In the control
n1 is just as dead, but has not been given up.

A drain ends once all data is safe without the node."""

from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    c = HostCluster(7)
    c.put("index", url_lines("k", 500), "--mirror", "before-commit")
    c.must("cluster", "add", c.host(7))
    c.start(7)
    c.ready()
    c.must("cluster", "replace", "n0", "n1")
    c.destroy(1)
    c.ready()
    if not control:
        c.must("cluster", "recover", "--without", "n1")
    config = c.config()
    name = next(node["name"] for node in config["nodes"][2:] if node["name"] not in config["keepers"])
    status, _, said = c.attempt("cluster", "drain", name, timeout=70, show=True)
    return status != 0, f"the drain of {name} exits {status}: {said[-200:]}"

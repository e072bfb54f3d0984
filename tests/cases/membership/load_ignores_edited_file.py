"""With the nodes stopped, a retirement is undone in the file, which is copied to every host as `sync`
advises."""

import json

from faults.network import tool

from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files


def show(control):
    c = HostCluster(4)
    keys, pattern = local_files()
    c.must("cluster", "drain", "n3", "--retire")
    c.stop(*range(4))
    file = c.config()
    file["nodes"][3].update(drained=False, retired=False)
    json.dump(file, open(c.admin + "/cluster.json", "w"), indent=2)
    c.attempt("cluster", "sync", show=True)
    for i in range(4):
        tool("cp", "-rT", c.admin, c.etc(i))
    c.start(*range(4))
    c.ready()
    c.attempt("cluster", "status", show=True)
    if control:
        c.must("cluster", "sync")
    c.must("submit", "a", "--local", pattern)
    c.must("load", "ds", "--local", pattern, show=True)
    c.must("submit", "b", "--dataset", "ds")
    a, b = (len(c.must("cat", t).splitlines()) for t in "ab")
    return a != b, f"of {len(keys)} keys, submit --local gives {a}, and load --local {b}"

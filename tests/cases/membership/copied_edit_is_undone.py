"""An edit is copied to every stopped host, as sync advises. Later another client runs an unrelated cluster
command."""

import json

from faults.network import tool

from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files


def show(control):
    c = HostCluster(5)
    keys, pattern = local_files(5)
    c.must("cluster", "drain", "n4", "--retire")
    laptop = c.client("laptop")
    c.stop(*range(5))
    file = c.config()
    file["nodes"][4].update(drained=False, retired=False)
    json.dump(file, open(c.admin + "/cluster.json", "w"), indent=2)
    c.attempt("cluster", "sync", show=True)
    for i in range(5):
        tool("cp", "-rT", c.admin, c.etc(i))
    c.start(*range(5))
    c.ready()
    if control:
        c.must("cluster", "sync")
    c.must("submit", "index", "--local", pattern)
    before = len(c.must("cat", "index").splitlines())
    c.must("cluster", "sync", at=laptop, show=True)
    code = c.attempt("cluster", "drain", "n2", at=laptop, show=True)[0]
    c.must("submit", "index", "--local", pattern)
    after = len(c.must("cat", "index").splitlines())
    return after != before, f"`drain n2` exits {code}; the night has {before} keys before, and {after} after"

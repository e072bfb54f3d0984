"""While a 0.6.0 cluster is stopped for the upgrade, two hosts are added from a copy that is one revision
behind."""

import os

from faults.network import tool

from cases.rig.basics import wait
from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files


def show(control):
    c = HostCluster(4)
    keys, pattern = local_files()
    c.must("cluster", "drain", "n3", "--retire")
    c.must("cluster", "drain", "n3", "--undo", at=c.etc(0))
    c.stop(*range(4))  # for the upgrade, during which two hosts are added
    for folder in [c.admin, *map(c.etc, range(4))]:  # 0.6.0 kept no record
        os.remove(folder + "/secrets/installed")
    if control:
        tool("cp", c.etc(0) + "/cluster.json", c.admin)
    for i in 4, 5:
        c.must("cluster", "add", c.host(i), show=True)
    c.start(*range(4))
    c.must("ls", at=c.etc(0))
    for i in 4, 5:
        c.install(i)
        c.start(i)
    has_spread = wait(lambda: len(c.config(c.etc(0))["nodes"]) > 4, 25)
    retired = [i for i in range(4) if c.config(c.etc(i))["nodes"][3]["retired"]]
    without_new = ["--nodes", "^n4,^n5"] if has_spread else []
    code = c.attempt("submit", "index", "--local", pattern, *without_new, at=c.etc(0), show=True)[0]
    got = c.must("cat", "index", at=c.etc(0))
    return (
        bool(retired) or len(got.splitlines()) != len(keys),
        f"n3 is retired again on {len(retired)} hosts; the night "
        f"exits {code} with {len(got.splitlines())} of {len(keys)} keys",
    )

"""A cluster with two hosts in one rack and one in another grows to three racks of two. The new hosts are
started only after all have been added. Then the first rack loses power. In the control each starts at once.

With three racks of two machines, the catalogue survives the loss of any rack."""

from cases.membership.grown_cluster_stops_with_one_rack import RackCluster
from cases.rig.inputs import url_lines

RACKS = "aabbcc"


def show(control):
    c = RackCluster(RACKS[:3])
    for machine in range(3, 6):
        c.must("cluster", "add", c.host(machine), "--rack", RACKS[machine])
        if control:
            c.start(machine)
            c.ready()
    c.start(3, 4, 5)
    c.ready()
    c.put("index", url_lines("k", 500), "--mirror", "before-commit")
    c.kill(0, 1)
    status, _, said = c.attempt("takedown", "add", "index", "--prefix", "none", timeout=45)
    return status != 0, f"without rack a, a write exits {status}: {said[-200:]}"

"""A local cluster's folder is copied, and the copy is started, but PREFIXSORT_CLUSTER still names the
original. The operator runs `cluster drain` and `cluster down`. In the control both are given the copy.

Commands other than `up` act on whichever of the two runs (docs/cluster.md), and exit 0 only when done."""

from cases.rig.basics import ROOT, shell
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(5)
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"a\nb\n")
    holder = c.holders("t")[0][0]
    c.must("cluster", "down")
    shell("cp -a --sparse=always cluster copy")
    c.must("cluster", "up", "--dir", "copy")
    at = ROOT + "/copy" if control else None
    drain, _, said = c.attempt("cluster", "drain", holder, at=at, timeout=50, show=True)
    down = c.attempt("cluster", "down", at=at, show=True)[0]
    c.attempt("cluster", "status", show=True)
    nodes = c.json_if_any("cluster", "status", "--json", at=ROOT + "/copy")["nodes"]
    running = [node["name"] for node in nodes if node["state"] == "up"]
    return drain is None or (down == 0 and bool(running)), (
        f"drain exits {drain} ({said[-100:]}); down exits {down}, and then {running} run"
    )

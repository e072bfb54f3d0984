"""A local cluster's folder is copied while it runs. To be sure that the copy is at rest, the operator runs
`cluster down` on it. In the control the copy was made while the cluster was stopped.

Of two copies only one runs, and "`cluster` commands refuse the other" (docs/cluster.md)."""

from cases.rig.basics import ROOT, shell
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    if control:
        c.must("cluster", "down")
    shell("cp -a --sparse=always cluster copy")
    c.start_all()
    down = c.attempt("cluster", "down", at=ROOT + "/copy", show=True)[0]
    states = c.states()
    return "down" in states.values(), f"down on the copy exits {down}, and the original's nodes are {states}"

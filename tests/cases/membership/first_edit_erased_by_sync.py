"""A copy of the folder from cluster init is edited. The cluster has had a change meanwhile."""

import json
import os

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(4)
    laptop = c.client("laptop")
    if control:
        c.must("cluster", "sync", at=laptop)
    file = c.config(laptop)
    file["input_roots"] = [ROOT + "/public"]
    json.dump(file, open(laptop + "/cluster.json", "w"), indent=2)
    c.must("cluster", "drain", "n3")
    code = c.attempt("cluster", "sync", at=laptop, show=True)[0]
    is_sent = c.config(c.etc(0))["input_roots"] == file["input_roots"]
    is_kept = os.path.exists(laptop + "/cluster.json.rejected")
    return (
        code == 0 and not is_sent,
        f"sync exits {code}; the edit was sent: {is_sent}; kept as .rejected: {is_kept}",
    )

"""As `rotation_trusts_unnamed_host`: someone who has the token, but not the authority's key, adds a node on
another host. The operator runs a plain `cluster sync`, as one does before any change, and then rotates.
One of the two must name that host, or `rotate` must refuse. In the control, `sync` is left out."""

import json
from pathlib import Path

from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(4)
    other, host = c.client("other"), c.host(9)
    config = c.config(other)
    config["nodes"].append(
        config["nodes"][3]
        | {"name": "n4", "address": f"{host}:7500", "dir": f"{c.data}/n4"}
        | {"http_address": f"{c.host(3)}:7501", "machine": "m4"}
    )
    Path(other, "cluster.json").write_text(json.dumps(config))
    c.must("cluster", "sync", at=other)
    synced = "" if control else c.attempt("cluster", "sync", show=True)[2]
    status, _, said = c.attempt("cluster", "rotate", show=True)
    return status == 0 and host not in synced, f"sync says: {synced}; rotate exits {status}: {said[-300:]}"

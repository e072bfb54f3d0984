"""An operator edits a copy of the cluster file that is two changes behind, raises `revision` by one, and runs
`cluster sync`. In the control, `revision` is left alone.

An edit that is refused is kept as `cluster.json.rejected`."""

import json
from pathlib import Path

from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(4)
    c.must("cluster", "drain", "n3")
    client = c.client("client")
    c.must("cluster", "drain", "n3", "--undo")
    c.must("cluster", "drain", "n3")

    edited = c.config(client) | {"threads": 3}
    edited["revision"] += 0 if control else 1
    Path(client, "cluster.json").write_text(json.dumps(edited))
    status = c.attempt("cluster", "sync", at=client, show=True)[0]
    rejected = Path(client, "cluster.json.rejected")
    is_kept = rejected.exists() and json.loads(rejected.read_text()) == edited
    return status != 1 or not is_kept, f"sync exits {status}; the edit is kept: {is_kept}"

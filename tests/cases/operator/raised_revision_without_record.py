"""The hosts are set up anew from a cluster file with an edit and a raised `revision`, and from the secrets
without the commands' records. A client then runs `cluster sync` in its unedited copy. In the control, that
copy has never seen a change.

"Without an edit, `sync` changes nothing in the cluster"."""

import json
import os

from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(4)
    client = c.client("client")
    c.must("cluster", "drain", "n3")
    c.must("cluster", "drain", "n3", "--undo")
    if not control:
        c.must("cluster", "sync", at=client)

    c.stop(*range(4))
    c.file.write_text(json.dumps(c.config() | {"threads": 3, "revision": c.config()["revision"] + 1}))
    os.remove(c.admin + "/secrets/installed")
    for machine in range(4):
        c.install(machine)
    c.start(*range(4))
    c.ready()

    status = c.attempt("cluster", "sync", at=client, show=True)[0]
    keep = [c.config(folder).get("threads") == 3 for folder in [client, *map(c.etc, range(4))]]
    return status != 0 or not all(keep), f"sync exits {status}; client and hosts have the edit: {keep}"

"""The hosts are set up anew from a cluster file with an edit and a raised `revision`, and from the secrets
without the commands' records. A client then runs `cluster sync` in its unedited copy. In the control, that
copy has never seen a change.

"Without an edit, `sync` changes nothing in the cluster". Nor does the raised file, which no keeper has
agreed to: the operator's `sync` must either send that edit to all, or fail and keep it."""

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
    agreed = c.config()
    c.file.write_text(json.dumps(c.config() | {"threads": 3, "revision": c.config()["revision"] + 1}))
    os.remove(c.admin + "/secrets/installed")
    for machine in range(4):
        c.install(machine)
    c.start(*range(4))
    c.ready()

    status = c.attempt("cluster", "sync", at=client, show=True)[0]
    folders = [client, *map(c.etc, range(4))]
    if status != 0 or any(c.config(folder) != agreed for folder in folders):
        return True, f"the client's sync exits {status}, or the cluster file has changed"
    status = c.attempt("cluster", "sync", show=True)[0]
    places = map(c.file_of, range(4)) if status == 0 else [c.file.with_name("cluster.json.rejected")]
    keep = [file.exists() and json.loads(file.read_text())["threads"] == 3 for file in places]
    return not all(keep), f"the operator's sync exits {status}; the edit is sent or kept: {keep}"

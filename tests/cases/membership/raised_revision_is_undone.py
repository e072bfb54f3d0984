"""A script from 0.6.0's days edits the cluster file, raises `revision`, and copies the file to every host,
where the nodes take it. Here it narrows the input roots. A client then runs `cluster sync` in its unedited
copy. In the control, the script leaves `revision` alone.

"Without an edit, `sync` changes nothing in the cluster", and an edit that is refused is kept."""

import glob
import json
import os

from cases.rig.basics import ROOT, say
from cases.rig.hosts import HostCluster


def show(control):
    os.mkdir("public")
    c = HostCluster(4)
    c.must("cluster", "drain", "n3")
    c.must("cluster", "drain", "n3", "--undo")
    client = c.client("client")

    roots = [ROOT + "/public"]
    edited = c.config() | {"input_roots": roots}
    edited["revision"] += 0 if control else 1
    for file in [c.file, *map(c.file_of, range(4))]:
        file.write_text(json.dumps(edited, indent=2))
    c.must("cluster", "sync")
    for machine in range(4):
        c.stop(machine)
        c.start(machine)
        c.ready()
    assert all(c.config(c.etc(machine))["input_roots"] == roots for machine in range(4))

    status = c.attempt("cluster", "sync", at=client, show=True)[0]
    c.attempt("cluster", "sync", show=True)
    keep = [c.config(folder)["input_roots"] == roots for folder in [c.admin, *map(c.etc, range(4))]]
    aside = [path for ending in ("rejected", "unsent") for path in glob.glob(f"c/*/cluster.json.{ending}")]
    say("set aside:", aside)
    return not all(keep), f"the client's sync exits {status}; operator and hosts keep the edit: {keep}"

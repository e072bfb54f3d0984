"""While n2 is down, an edit of the input roots is sent and a rotation is begun. Then n2 starts, and the
others
are restarted. In the control no rotation is begun.

Each node has then started since the edit, so each must read the new root, and not the old one."""

import json
import os
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster


def show(control):
    for folder in "old", "new":
        os.makedirs(folder)
        Path(folder, "a").write_text("a\nb\n")
    c = HostCluster(3, inputs=ROOT + "/old")
    c.stop(2)
    c.must("cluster", "sync")
    c.file.write_text(json.dumps(c.config() | {"input_roots": [ROOT + "/new"]}))
    c.must("cluster", "sync", show=True)
    if not control:
        c.must("cluster", "rotate", show=True)
    for machine in 2, 1, 0:
        c.stop(machine)
        c.start(machine)
        c.ready()
    if not control:
        c.must("cluster", "rotate", "--finish", show=True)
    assert c.config(c.etc(2))["input_roots"] == [ROOT + "/new"]
    new, _, said = c.attempt("submit", "t", "--local", ROOT + "/new/a", "--nodes", "n2")
    old = c.attempt("submit", "u", "--local", ROOT + "/old/a", "--nodes", "n2")[0]
    saw = f"a job on n2 exits {old} for the old root, and {new} for the new: {said[-300:]}"
    return new != 0 or old == 0, saw

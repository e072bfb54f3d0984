"""As `memory-lowered-while-stopped`, but for a cluster of `cluster up`.

No node exceeds `--memory`, or else `up` refuses the edit, says why, and leaves the cluster as it was."""

import json

from cases.rig.basics import ROOT
from cases.rig.inputs import url_file, url_text
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="2G")
    c.must("submit", "t", "--mirror", "before-commit", stdin=url_text("k", 20_000))
    c.must("takedown", "add", "t", "--keys", url_file(ROOT + "/hidden", "500K" if control else "16M"))
    c.must("cluster", "down")
    c.file.write_text(json.dumps(c.config() | {"memory_bytes": 64 << 20}))
    status, _, said = c.attempt("cluster", "up", "--dir", c.folder, show=True)
    c.must("cat", "t")
    c.must("verify", "t")
    memory, peaks = c.config()["memory_bytes"], c.peaks()
    if status != 0:
        return control or "takedowns" not in said or memory != 2 << 30, f"the edit was refused: {said}"
    return memory != 64 << 20 or max(peaks.values()) > 64, f"the nodes' peaks are {peaks} MiB"

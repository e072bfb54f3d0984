"""A cluster of `cluster up` with 2G a node has a takedown of 16 MB. While it has a leader, the operator
lowers `memory_bytes` to 64M, runs `cluster sync` and restarts it. In the control the takedown has 500 KB.

"`cluster sync` refuses to lower `memory_bytes` below what the tables and takedowns need"."""

import json

from cases.rig.basics import ROOT
from cases.rig.inputs import url_file, url_text
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="2G")
    c.must("submit", "t", "--mirror", "before-commit", stdin=url_text("k", 20_000))
    c.must("takedown", "add", "t", "--keys", url_file(ROOT + "/hidden", "500K" if control else "16M"))
    c.must("cluster", "sync")
    c.file.write_text(json.dumps(c.config() | {"memory_bytes": 64 << 20}))
    status, _, said = c.attempt("cluster", "sync", show=True)
    if status != 0:
        return control, f"the edit was refused: {said}"
    c.must("cluster", "down")
    c.start_all()
    c.must("cat", "t")
    c.must("verify", "t")
    peaks = c.peaks()
    return max(peaks.values()) > 64, f"sync exits 0, and the nodes' peaks are {peaks} MiB"

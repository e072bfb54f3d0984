"""As `memory-lowered-while-stopped`, but for a cluster of `cluster up`, whose nodes run the file as it is."""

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
    c.start_all()
    c.must("cat", "t")
    c.must("verify", "t")
    peaks = c.peaks()
    return max(peaks.values()) > 64, f"the nodes' peaks are {peaks} MiB"

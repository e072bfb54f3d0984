"""A cluster with 2G a node has a takedown of 16 MB. The operator lowers `memory_bytes` to 64M, runs `cluster
sync` and restarts the nodes. The table is then read. In the control the takedown has 500 KB.

No node exceeds `--memory`, or else the edit is refused."""

import json

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_file, url_lines
from cases.rig.processes import peak_mib


def show(control):
    c = HostCluster(4, memory="2G")
    c.put("t", url_lines("k", 20_000), "--mirror", "before-commit")
    c.must("takedown", "add", "t", "--keys", url_file(ROOT + "/hidden", "500K" if control else "16M"))
    c.must("cluster", "sync")
    c.file.write_text(json.dumps(c.config() | {"memory_bytes": 64 << 20}))
    status, _, said = c.attempt("cluster", "sync")
    if status != 0:
        return control or "takedowns" not in said, f"the edit was refused: {said}"
    c.stop(*range(4))
    c.start(*range(4))
    c.ready()
    c.must("cat", "t")
    c.must("verify", "t")
    peaks = [round(peak_mib(process.pid)) for process in c.processes.values()]
    return max(peaks) > 64, f"the nodes' peaks are {peaks} MiB"

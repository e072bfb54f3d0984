"""A cluster with 2G a node has a takedown of 16 MB. The operator stops it, lowers
`memory_bytes` to 64M on every host, and starts it again. In the control the takedown has 500 KB.

No node exceeds `--memory`, or else the edit is refused: each node says that it does not run it, and `cluster
sync` says why not."""

import json

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_file, url_lines
from cases.rig.processes import peak_mib


def show(control):
    c = HostCluster(4, memory="2G")
    c.put("t", url_lines("k", 20_000), "--mirror", "before-commit")
    c.must("takedown", "add", "t", "--keys", url_file(ROOT + "/hidden", "500K" if control else "16M"))
    c.stop(*range(4))
    for file in c.file.parent.parent.glob("config*/cluster.json"):
        file.write_text(json.dumps(json.loads(file.read_text()) | {"memory_bytes": 64 << 20}))
    c.start(*range(4))
    c.ready()
    if all("edit_not_agreed" in c.log(machine) for machine in range(4)):
        c.must("cat", "t")
        c.must("verify", "t")
        status, _, said = c.attempt("cluster", "sync", show=True)
        if status != 0:
            return control or "takedowns" not in said, f"the edit was refused: {said}"
        c.stop(*range(4))
        c.start(*range(4))
        c.ready()
    c.must("cat", "t")
    c.must("verify", "t")
    peaks = [round(peak_mib(process.pid)) for process in c.processes.values()]
    return max(peaks) > 64, f"the nodes' peaks are {peaks} MiB"

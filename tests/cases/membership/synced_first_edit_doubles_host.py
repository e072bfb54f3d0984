"""Before the first start, an edit gives n6 the host of n1, but not its `machine`. Five hosts get the folder
and start. The operator runs `cluster sync`, as the manual says for a copied edit, and then sets up the last
two nodes. A table is committed, and their host is lost. In the control the edit changes only n6's ports.

Such an edit "is refused", and a commit survives the loss of any one machine."""

import json

from cases.rig.basics import ROOT, until
from cases.rig.hosts import HostCluster
from cases.rig.inputs import digest_of, url_file


def show(control):
    c = HostCluster(7, start=False)
    config = c.config()
    host = c.host(6 if control else 1)
    config["nodes"][6] |= {"address": f"{host}:7410", "http_address": f"{host}:7411"}
    c.file.write_text(json.dumps(config))
    for machine in 0, 2, 3, 4, 5:
        c.install(machine)
        c.start(machine)
        until(lambda: "is serving" in c.log(machine), "the node")
    if c.attempt("cluster", "sync", show=True)[0] != 0:
        return control, "the edit was refused"
    for machine in 1, 6:
        c.install(machine)
        c.start(machine)
        until(lambda: not c.running(machine) or "is serving" in c.log(machine), "the node to start or stop")
    if not (c.running(1) and c.running(6)):
        return control, "a node was refused"
    c.ready()
    keys = url_file(ROOT + "/keys", "40M")
    c.must("submit", "t", keys, "--mirror", "before-commit", "--part-size", "1M")
    until(lambda: c.is_safe("t"), "ls to show no range at risk")
    for machine in [6] if control else [1, 6]:
        c.destroy(machine)
    got = c.digest("t")
    return got != digest_of(keys), f"without the one host {host}, cat gives {got}"

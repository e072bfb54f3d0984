"""Two hosts of five, which have no etcd member, get new addresses: the operator edits the cluster file, runs
`cluster sync` and restarts them. `cluster replace` later gives each of them an etcd member. Then the machine
of the third member dies. In the control their addresses stay as they were.

With two etcd members up, five machines serve with one down."""

import json

from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    c = HostCluster(5)
    c.put("index", url_lines("k", 2000), "--mirror", "before-commit")
    members = [int(member["machine"][1:]) for member in c.config()["etcd"]]
    others = [node for node in range(5) if node not in members]
    for node in others:
        c.stop(node)
        c.must("cluster", "sync")
        config, host = c.config(), c.host(node if control else node + 10)
        config["nodes"][node] |= {"address": f"{host}:7400", "http_address": f"{host}:7401"}
        c.file.write_text(json.dumps(config))
        c.must("cluster", "sync")
        c.start(node)
        c.ready()
    for old, new in zip(members, others):
        status, _, said = c.attempt("cluster", "replace", f"n{old}", f"n{new}", timeout=40, show=True)
        if status != 0:
            return True, f"replace exits {status}: {said[-200:]}"

    c.kill(members[2])
    status, _, said = c.attempt("takedown", "add", "index", "--prefix", "none", timeout=45)
    c.attempt("cluster", "status", show=True)
    return status != 0, f"with n{members[2]} down, a write exits {status}: {said[-200:]}"

"""Four of eight nodes are stopped, their data folders are moved, and `cluster sync` sends the new `dir`s. A
rotation is begun, which the control leaves out. They start, a table is committed and mirrored, the rotation
is finished, and all nodes are restarted.

The table must still be there. Variant: `address` moves their addresses instead, where they must come up."""

import json
import os

from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_text


def show(control, address=False):
    c = HostCluster(8)
    c.must("submit", "first", stdin=b"a\nb\n")
    members, keepers = [one["machine"] for one in c.config()["etcd"]], c.config()["keepers"]
    moved = sorted(range(8), key=lambda at: (f"m{at}" in members, f"n{at}" in keepers))[:4]
    c.stop(*moved)
    c.must("cluster", "sync")
    config = c.config()
    for machine in moved:
        node = config["nodes"][machine]
        if address:
            for field in "address", "http_address":
                node[field] = node[field].replace(c.host(machine), c.host(machine + 10))
        else:
            os.rename(node["dir"], node["dir"] + "-new")
            node["dir"] += "-new"
    c.file.write_text(json.dumps(config))
    c.ready(20)
    c.must("cluster", "sync", show=True)
    if not control:
        c.must("cluster", "rotate")
    c.start(*moved)
    is_ready = c.ready(30, must=not address)
    if address:
        return not is_ready, f"the nodes are {[node['state'] for node in c.status()['nodes']]}"

    text = url_text("a", 100)
    for number in range(100):
        c.must("submit", table := f"t{number}", "--mirror", "before-commit", stdin=text)
        if any(all(int(name[1:]) in moved for name in part) for part in c.holders(table)):
            break
    else:
        raise AssertionError("no part lies only on moved nodes")
    if not control:
        c.must("cluster", "rotate", "--finish")
    c.stop(*range(8))
    c.start(*range(8))
    c.ready(30, must=False)
    status, out, said = c.attempt("cat", table)
    return out.splitlines() != sorted(text.splitlines()), (
        f"after the restart, cat {table} exits {status}: {said[-300:]}; "
        f"an old folder exists again: {os.path.exists(f'{c.data}/n{moved[0]}/data')}"
    )

"""Three hosts lose power, and one comes back at another address. As the manual says, the operator copies the
edited file to all hosts, starts the nodes, and runs `cluster sync`. All three run, with their disks, so the
cluster must serve. In the control the edit raises `memory_bytes` instead."""

import json

from cases.rig.basics import wait
from cases.rig.hosts import HostCluster


def show(control, gently=False):
    c = HostCluster(3)
    c.must("submit", "t", stdin=b"b\na\n")
    c.must("cluster", "sync")
    c.stop(0, 1, 2, kill=not gently)

    config = c.config()
    if control:
        config["memory_bytes"] *= 2
    else:
        node = config["nodes"][2]
        for field in ("address", "http_address"):
            node[field] = "127.0.9.3:" + node[field].rsplit(":", 1)[1]
    for file in [c.file, *map(c.file_of, range(3))]:
        file.write_text(json.dumps(config))
    c.start(0, 1, 2)
    wait(lambda: c.attempt("cluster", "sync", show=True)[0] == 0, 30)
    assert all(map(c.running, range(3))), "a node has ended"
    status, out, said = c.attempt("cat", "t")
    return out != b"a\nb\n", f"cat exits {status}: {said}"

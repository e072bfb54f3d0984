"""One of four hosts is dead. The operator stops the rest, moves their data folders, copies the edited file to
them, starts them and runs `cluster sync`, as the manual says. Four machines can restart with one missing, so
the cluster must serve. In the control the fourth starts too."""

import json
import os

from cases.rig.basics import wait
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(4)
    c.must("submit", "t", stdin=b"b\na\n")
    assert wait(lambda: c.is_safe("t"), 30)
    c.stop(3, kill=True)
    c.must("cluster", "sync")
    c.stop(0, 1, 2)

    config = c.config()
    for node in config["nodes"]:
        os.rename(node["dir"], node["dir"] + "-moved")
        node["dir"] += "-moved"
    for file in [c.file, *map(c.file_of, range(4))]:
        file.write_text(json.dumps(config))
    c.start(*range(4 if control else 3))
    wait(lambda: c.attempt("cluster", "sync", show=True)[0] == 0, 30)
    assert all(map(c.running, range(3))), "a node has ended"
    status, out, said = c.attempt("cat", "t")
    return out != b"a\nb\n", f"cat exits {status}: {said}"

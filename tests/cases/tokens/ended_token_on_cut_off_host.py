"""n3, which mostly leads, is drained. Just before `rotate --finish` it is cut off from all but etcd. As soon
as that returns, n3 is asked to delete a table with the ended token, and the cut heals. In the control it is
asked 25 s later.

`--finish` returns only once no node accepts the old tokens."""

import threading
import time

from cases.rig.hosts import HostCluster
from cases.rig.machines import MachineCluster


class MachinesWithOwnFolders(MachineCluster):
    file_of = HostCluster.file_of
    install = HostCluster.install


def show(control):
    c = MachinesWithOwnFolders(4)
    c.put("index", [b"a\n"], "--mirror", "before-commit")
    old = c.token
    c.must("cluster", "drain", "n3")
    c.must("cluster", "rotate")
    c.ready()
    assert "m3" not in [member["machine"] for member in c.config()["etcd"]]
    for direction in "dport", "sport":
        c.rule(3, f"tcp {direction} 7400 reject with tcp reset")
    began = time.time()
    c.must("cluster", "rotate", "--finish")
    took = time.time() - began
    if control:
        time.sleep(25)
    threading.Timer(0.5, c.heal).start()
    removed = c.ask(3, "/v1/tables/index", "DELETE", token=old, timeout=60)[0]
    tables = c.tables()
    return removed != 401 or tables != ["index"], (
        f"--finish took {took:.0f} s; the ended token's DELETE gets {removed}, and the tables are {tables}"
    )

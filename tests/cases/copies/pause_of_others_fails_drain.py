"""Two other nodes are paused for 45 s while a healthy node is drained. In the control, none is."""

import os
import signal
import threading
import time

from sorted_keys import as_lines

from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def show(control):
    c = MachineCluster(6)
    keys = [os.urandom(24).hex().encode() for _ in range(400000)]
    c.must("submit", "t", "--mirror", "before-commit", stdin=as_lines(keys))
    time.sleep(3)
    leader = int(c.ready()["leader"][1:])
    parts = [{int(name[1:]) for name in part["nodes"]} for part in c.json("ls", "t", "--json")["parts"]]
    pair = next(two for two in parts if len(two) == 2 and leader not in two)
    node = next(i for i in range(5, -1, -1) if i not in pair and i != leader)
    pids = [] if control else [c.processes[i].pid for i in pair]  # the nodes only, not etcd
    signal_all(pids, signal.SIGSTOP)
    threading.Timer(45, signal_all, (pids, signal.SIGCONT)).start()
    time.sleep(5)
    status, _, said = c.attempt("cluster", "drain", f"n{node}", timeout=80)
    last = said[-200:]
    signal_all(pids, signal.SIGCONT)
    c.ready()
    assert c.must("cat", "t") == as_lines(sorted(keys))
    return status != 0, f"paused {sorted(pair) if pids else []}; the drain of n{node} exits {status}: {last}"

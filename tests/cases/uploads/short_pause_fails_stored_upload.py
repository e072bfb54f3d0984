"""Two nodes are paused for 12 s as an upload ends, well within --patience. In the control, none is."""

import collections
import glob
import os
import signal
import subprocess
import threading
import time

from sorted_keys import as_lines

from cases.rig.basics import until
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def show(control):
    c = MachineCluster(6)
    leader = int(c.ready()["leader"][1:])
    keys = [os.urandom(24).hex().encode() for _ in range(800000)]
    up = c.spawn("submit", "t", stdin=subprocess.PIPE)
    up.stdin.write(as_lines(keys))
    up.stdin.flush()
    time.sleep(4)

    def partners():
        holders = collections.defaultdict(list)
        for i in range(6):
            for path in glob.glob(f"{c.disk(i)[0]}/data/*/chunk-*"):
                holders[os.path.basename(path)].append(i)
        return next((two for two in holders.values() if len(two) == 2 and leader not in two), None)

    pair = until(partners, "a chunk on two followers")
    pids = [] if control else [c.processes[i].pid for i in pair]  # the nodes only, not etcd
    signal_all(pids, signal.SIGSTOP)
    threading.Timer(12, signal_all, (pids, signal.SIGCONT)).start()
    time.sleep(6)
    said = up.communicate(timeout=150)[1].decode().strip()
    right = up.returncode == 0 and c.must("cat", "t") == as_lines(sorted(keys))
    return not right, f"paused {pair if pids else []}; submit exits {up.returncode}: " + (
        "the table is right" if right else said.splitlines()[-1]
    )

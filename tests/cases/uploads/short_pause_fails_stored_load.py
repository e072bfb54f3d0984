"""Two of six nodes are paused for 40 s as a `load --local --patience 10m` ends. In the control, none is.

Both have already stored all of their files, and the load is waiting for a third node that is slower. Pauses
that end within --patience cost only time, and a load waits that long for a node that is down.
"""

import collections
import glob
import os
import signal
import threading
import time

from cases.rig.basics import ROOT, until
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def show(control):
    c = MachineCluster(6)
    leader = int(c.ready()["leader"][1:])
    slow = next(i for i in reversed(range(6)) if i != leader)
    for i in range(6):
        os.makedirs(f"{ROOT}/in/n{i}")
        c.write(f"n{i}/keys", [os.urandom(24).hex().encode() for _ in range(100000 if i == slow else 2000)])
    c.slow_links("2mbit")  # so that the largest input takes over ten seconds
    load = c.spawn("load", "d", "--local", ROOT + "/in/{node}/keys", "--patience", "10m")
    time.sleep(3)
    chunk_folders = [f"{c.disk(i)[0]}/data/*/chunk-*" for i in range(6)]

    def partners():
        holders = collections.defaultdict(list)
        for i in range(6):
            for path in glob.glob(chunk_folders[i]):
                holders[os.path.basename(path)].append(i)
        return next((two for two in holders.values() if len(two) == 2 and not {leader, slow} & {*two}), None)

    pair = until(partners, "a chunk on two followers")
    pids = [] if control else [c.processes[i].pid for i in pair]  # the nodes only, not etcd
    signal_all(pids, signal.SIGSTOP)
    threading.Timer(40, signal_all, (pids, signal.SIGCONT)).start()
    began = time.time()
    said = load.communicate(timeout=150)[1].decode().strip()
    seen = f"load exits {load.returncode} after {time.time() - began:.0f} s: {said}"
    return load.returncode != 0, f"paused {pair if pids else []}; {seen}"

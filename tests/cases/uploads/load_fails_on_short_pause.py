"""Two nodes of six are paused as `load --local --patience 10m` ends. They have stored their share, and a
third is still at work. The load must wait for them, as `submit` does. In the control, none is paused."""

import collections
import glob
import os
import signal
import time

from cases.rig.basics import ROOT, shell, until
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def show(control):
    c = MachineCluster(6)
    leader = c.leader_number()
    slow = 5 if leader != 5 else 4
    for i in range(6):
        c.write(f"n{i}/keys", [os.urandom(24).hex().encode() for _ in range(200000 if i == slow else 1000)])
    shell(f"tc -n m{slow} qdisc add dev eth0 root tbf rate 4mbit burst 32k limit 64k")
    load = c.spawn("load", "d", "--local", ROOT + "/in/{node}/keys", "--patience", "10m")

    def partners():
        holders = collections.defaultdict(set)
        for i in range(6):
            for path in glob.glob(f"{c.disk(i)[0]}/data/*/chunk-*"):
                holders[os.path.basename(path)].add(i)
        return next((two for two in holders.values() if len(two - {leader, slow}) == 2), None)

    pair = until(partners, "a chunk on two followers")
    time.sleep(2)
    pids = [] if control else [c.processes[i].pid for i in pair]  # the nodes only, not etcd
    signal_all(pids, signal.SIGSTOP)
    began = time.time()
    while load.poll() is None and time.time() < began + 35:
        time.sleep(0.2)
    took = time.time() - began
    signal_all(pids, signal.SIGCONT)
    said = load.communicate(timeout=100)[1].decode().strip().splitlines()[-1]
    return load.returncode != 0, f"{len(pids)} paused for {took:.0f} s; load exits {load.returncode}: {said}"

"""A job is cancelled in mid-exchange while a follower is paused, which holds up the last count. The leader is
killed meanwhile. The report must have the bytes that the others counted, and name the two that cannot say.
In the control, the leader lives."""

import glob
import signal
import time

from cases.rig.basics import until
from cases.rig.inputs import random_keys
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def show(control):
    c = MachineCluster(6)
    path, _ = random_keys("40M")
    leader = c.leader_number()
    members = [int(member["machine"][1:]) for member in c.config()["etcd"]]
    paused = next(node for node in reversed(range(6)) if node != leader and node not in members)
    c.slow_links("8mbit")
    job = c.detach("submit", "t", "--shared", path)
    until(lambda: glob.glob(f"{c.disk(paused)[0]}/data/*/segment-*"), "the exchange", 120)
    signal_all([c.processes[paused].pid], signal.SIGSTOP)
    c.must("job", "cancel", job)
    if not control:
        signal_all([c.processes[leader].pid], signal.SIGKILL)
        time.sleep(1)
    report = until(lambda: c.json_if_any("job", "report", job), "the report", 120)
    absent = {f"n{paused}"} if control else {f"n{paused}", f"n{leader}"}
    return report["bytes"]["sort"] < 50_000 or set(report["unknown"]) != absent, (
        f"{sorted(absent)} are away, and the report has {report['bytes']}, with {report['unknown']} unknown"
    )

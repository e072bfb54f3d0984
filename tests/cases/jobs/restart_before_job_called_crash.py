"""A node restarts before a job is submitted, and its network comes up a few seconds later. In the
control, it is only cut off."""

import json
import os
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4)
    leader = int(c.ready()["leader"][1:])
    members = [int(m["machine"][1:]) for m in c.config()["etcd"]]
    node = max((i for i in range(4) if i != leader), key=lambda i: i not in members)
    for i in range(4):
        c.write(f"n{i}/keys", [os.urandom(16).hex().encode() for _ in range(20000)])
    if not control:
        c.kill(node)
    c.rule(node, "iifname eth0 drop")
    c.start(node)
    time.sleep(6)  # the process is 6 s older than the job, and lives to its end
    job = c.spawn_for_text("submit", "t", "--local", ROOT + "/in/{node}/keys", "--report", "report.json")
    time.sleep(3)
    c.heal()
    said = job.communicate(timeout=240)[0]
    assert job.returncode == 0 and c.running(node), said
    crashed = json.loads(Path("report.json").read_text())["crashed"]
    return bool(crashed), f"no process began or ended during the job, and `crashed` is {crashed}"

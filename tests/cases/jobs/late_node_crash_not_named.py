"""A node joins a job late, works, and is killed and restarted while the leader changes by a pause. In
the control, it is up from the start."""

import glob
import os
import signal
import time

from cases.rig.basics import ROOT, until
from cases.rig.inputs import url_file
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def show(control):
    c = MachineCluster(4)
    members = [int(m["machine"][1:]) for m in c.config()["etcd"]]
    late = next(i for i in range(4) if i not in members)
    for i in range(4):
        os.mkdir(f"in/n{i}")
        url_file(f"in/n{i}/keys", "100M", i)
    c.kill(*range(4))
    c.start(*(i for i in range(4) if i != late))
    leader = int(until(lambda: c.status().get("leader"), "a leader", 120)[1:])
    if control:
        c.start(late)
        c.ready()
    job = c.detach("submit", "t", "--local", ROOT + "/in/{node}/keys")
    time.sleep(0 if control else 2)
    c.start(late)
    until(lambda: glob.glob(f"{c.disk(late)[0]}/data/*/segment-*"), "the exchange", 240)
    signal_all([c.processes[leader].pid], signal.SIGSTOP)
    c.kill(late)
    c.start(late)
    time.sleep(9)
    signal_all([c.processes[leader].pid], signal.SIGCONT)
    c.must("job", "wait", job, timeout=300)
    time.sleep(3)
    report = c.report(job)
    seen = {field: report[field] for field in ("crashed", "crash_free", "unknown", "repeated_bytes")}
    return f"n{late}" not in report[
        "crashed"
    ], f"n{late} was killed in mid-exchange, and the report has {seen}"

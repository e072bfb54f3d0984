"""A job waits for a node that is down, and then fails. A later job for its table was cancelled meanwhile."""

import os
import signal
import time

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(4, memory="64M", timeout=200)
    for node in range(4):
        with open(os.path.join(ROOT, f"n{node}.txt"), "w") as file:
            file.write(f"key{node}\n")
    submit = ["submit", "t", "--local", os.path.join(ROOT, "{node}.txt"), "--patience", "15s"]
    cluster.run(*submit)
    down = 3 if cluster.leader_number() != 3 else 2
    os.kill(cluster.pid(down), signal.SIGKILL)
    nightly = cluster.run(*submit, "--detach").stdout.decode().strip()
    if not control:  # someone starts it again, sees that it only queues, and cancels that
        time.sleep(1)
        cluster.run("job", "cancel", cluster.run(*submit, "--detach").stdout.decode().strip())
    assert cluster.run("job", "wait", nightly, check=False).returncode == 1
    lines = cluster.ask(0, "/metrics")[1].decode().splitlines()
    line = next(line for line in lines if line.startswith('prefixsort_table_last_job_failed{table="t"}'))
    return not line.endswith(" 1"), f"the last job to end has failed, and /metrics has {line}"

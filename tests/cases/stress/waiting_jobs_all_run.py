"""300 small --local jobs, each for its own table, are queued while one node of four is down. Then it is
restarted. In the control, the node is killed and restarted before the jobs are queued."""

import collections
import json
import os
import time

from cases.rig.basics import ROOT
from cases.rig.inputs import generate
from cases.rig.local import LocalCluster

JOBS = 300


def states(c):
    return collections.Counter(job["state"] for job in json.loads(c.must("job", "list", "--json"))["jobs"])


def show(control):
    c = LocalCluster(4, memory="64M", threads=2, inputs=[ROOT], timeout=280)
    keys = generate("keys", "urls", "--bytes", "2M")
    status = c.status()
    os.kill([node["pid"] for node in status["nodes"] if node["name"] != status["leader"]][-1], 9)
    time.sleep(6)
    if control:
        c.must("cluster", "up", "--dir", c.folder)
    for number in range(JOBS):
        c.must("submit", f"t{number}", "--local", keys, "--detach")
    end = time.time() + 60
    while not control and states(c)["queued"] and time.time() < end:
        time.sleep(1)
    c.must("cluster", "up", "--dir", c.folder)
    time.sleep(3)
    most, end = 0, time.time() + 200
    while (now := states(c))["running"] + now["queued"] and time.time() < end:
        most = max(most, now["running"])
        time.sleep(1)
    after = c.peaks()
    return max(after.values()) > 64, (
        f"{most} jobs ran at once; at the end {dict(now)}; peak resident MiB with --memory 64M: {after}"
    )

"""A night on shared input has a `--remove` list, and waits behind another client's upload. The two machines
that hold the list are paused as it starts, for a minute. That must cost only time, so the job must wait for
them, and `job status` must name them throughout the last 30 s. One that keeps sorting instead fails after
five minutes, whatever its patience. In the control the job has no list, and two machines are paused too."""

import glob
import os
import signal
import subprocess
import time

from cases.rig.basics import say, until
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(6)
    keys = url_keys("1M", 1)
    listed = set(keys[::100])
    members = {int(member["machine"][1:]) for member in c.config()["etcd"]}
    leader = c.leader_number()
    nightly = "submit", "t", "--shared", c.write("keys", keys)
    other = c.spawn("submit", "t", stdin=subprocess.PIPE)
    other.stdin.write(b"key\n" * 1000000)
    other.stdin.flush()
    (ahead,) = until(lambda: c.json("job", "list", "--json")["jobs"], "the upload")
    while True:
        job = c.detach(*nightly, "--remove", c.write("list", listed))
        paths = glob.glob(f"{c.data}/n*/data/*{job.lstrip('0')}/chunk-*")
        pair = {int(os.path.relpath(path, c.data).split("/")[0][1:]) for path in paths}
        if len(pair) == 2 and leader not in pair and not pair <= members:
            break
        c.must("job", "cancel", job)
    if control:
        c.must("job", "cancel", job)
        job, listed = c.detach(*nightly), set()

    say("pausing", pair)
    for machine in pair:
        c.signal(machine, signal.SIGSTOP)
    c.must("job", "cancel", ahead["job"])
    c.attempt("job", "wait", job, timeout=30)
    reasons = set()
    deadline = time.time() + 30
    while not control and time.time() < deadline:
        reasons.add(c.json("job", "status", job, "--json")["phase"])
        time.sleep(1)
    for machine in pair:
        c.signal(machine, signal.SIGCONT)
    status, _, said = c.attempt("job", "wait", job)
    is_right = status == 0 and c.keys("t") == sorted(key for key in keys if key not in listed)
    are_named = all(f"n{machine}" in reason for machine in pair for reason in reasons)
    return not (is_right and are_named), f"the job was {reasons}, and job wait exits {status}: {said[:200]}"

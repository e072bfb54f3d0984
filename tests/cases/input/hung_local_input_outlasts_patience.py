"""The disk that holds one follower's --local input hangs, and a job starts with --patience 10s. In the
control, that node is killed instead."""

import json
import os
import signal
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    inputs = folder / "in"
    for number in range(4):
        (inputs / f"n{number}").mkdir(parents=True)
        (inputs / f"n{number}" / "keys").write_bytes(url_text(str(number), 20_000))
    mount = Mount(inputs, folder / "view")
    cluster = LocalCluster(4, memory="256M", inputs=[inputs])
    victim = "n3" if cluster.leader() != "n3" else "n2"
    cluster.restart_gently(victim, [(mount.place, inputs)])
    if cluster.leader() == victim:
        raise RuntimeError("the wrong node leads")
    if control:
        os.kill(cluster.pid(victim), signal.SIGKILL)
    else:
        mount.hang()
    began = time.time()
    job = cluster.detach("submit", "t", "--local", f"{inputs}/{{node}}/*", "--patience", "10s")
    status, _, said = cluster.attempt("job", "wait", job, timeout=120)
    if status is not None:
        return False, f"exit {status} after {time.time() - began:.0f} s: {said.splitlines()[-1]}"
    state = json.loads(cluster.must("job", "status", job, "--json"))
    mount.resume()
    return (
        True,
        f"no verdict after 120 s, with --patience 10s; phase {state.get('phase')!r}, waiting for "
        f"{state.get('waiting_for')!r}; exit "
        f"{cluster.attempt('job', 'wait', job, timeout=30)[0]} once the disk answers",
    )

"""A node that has just written its first run in a `--shared` job can open no file for 5 s. That is one
machine's fault, so the job must commit. There are up to eight jobs, since each has to be struck before its
sort ends. In the control, the node is paused for as long."""

import glob
import resource
import signal
import time

from cases.rig.basics import ROOT
from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster
from cases.rig.processes import signal_all


def show(control, lasts=False):
    c = LocalCluster(4, inputs=[ROOT])
    url_file("keys", "100M")
    for _ in range(1 if lasts else 8):
        pid = c.pid(node := c.follower())
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        job = c.detach("submit", "t", "--shared", ROOT + "/keys", "--from-scratch", "--keep", 1)
        end = time.monotonic() + 20
        while not glob.glob(f"cluster/n{node}/data/{job}/run-*") and time.monotonic() < end:
            time.sleep(0.002)
        if control:
            signal_all([pid], signal.SIGSTOP)
        else:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        if lasts:
            c.attempt("job", "wait", job, timeout=120)
        else:
            time.sleep(5)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        signal_all([pid], signal.SIGCONT)
        status, _, said = c.attempt("job", "wait", job)
        if status != 0:
            return True, f"exit {status}: {said[-250:]}"
    return False, "all jobs committed"

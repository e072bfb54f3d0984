"""A table of 100 MB is not yet mirrored when the leader's machine dies. etcd is paused, so there is no
election, and three of four keepers run. `cat` must go on. In the control etcd runs."""

import signal
import time

from cases.appends._posts import captures
from cases.rig.local import LocalCluster
from cases.rig.processes import processes_with, signal_all


def show(control):
    c = LocalCluster(4, memory="256M")
    lines = sorted(captures(600_000))
    c.must("submit", "t", "--mirror", "never", stdin=b"".join(lines))
    leader = c.leader()
    if not control:
        signal_all([pid for m in range(4) for pid in processes_with(f"--name=m{m}")], signal.SIGSTOP)
    c.kill(leader)
    began = time.monotonic()
    status, out, said = c.attempt("cat", "t", timeout=30)
    seconds = time.monotonic() - began
    return out != b"".join(lines), f"cat gave {len(out) >> 20} MiB in {seconds:.0f} s, and {status}: {said}"

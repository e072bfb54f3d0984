"""The power fails during `cluster rotate`, when n0 has stored its last step and the other keepers have not
yet. Those come back first, and the operator runs the command again, as the manual says. Then n0 starts. In
the control, n0 is back before the repeat.

"If either step fails or is cut short, run it again". A node that was down fetches changes as it starts."""

import os
import subprocess

from cases.rig.basics import need_program, shell, until
from cases.rig.client import token_in
from cases.rig.hosts import HostCluster

CALLS = "rename,renameat,renameat2"


def show(control):
    need_program("strace")
    c = HostCluster(4)
    c.put("index", [b"a\n"], "--mirror", "before-commit")
    first = c.token
    # Slow disks widen the window: each rename on n1 to n3 takes 0.3 s.
    for machine in 1, 2, 3:
        pid = c.processes[machine].pid
        slow = f"-e trace={CALLS} -e inject={CALLS}:delay_enter=300000"
        subprocess.Popen(f"strace -qf -o /dev/null {slow} -p {pid}".split())
        until(lambda: "TracerPid:\t0" not in shell(f"cat /proc/{pid}/status"), "strace")
    rotate = c.spawn("cluster", "rotate")
    while token_in(c.etc(0)) == first:
        assert rotate.poll() is None
    rotate.kill()
    c.stop(1, 2, 3, 0, kill=True)
    assert not any(os.path.exists(c.etc(machine) + "/secrets/pending") for machine in (1, 2, 3))

    c.start(*([0, 1, 2, 3] if control else [1, 2, 3]))
    c.ready()
    assert c.attempt("cluster", "rotate", show=True)[0] == 0
    c.start(0)
    is_ready = c.ready(40, must=False)
    status, _, said = c.attempt("cluster", "sync", show=True)
    return not is_ready, f"n0 is up: {bool(is_ready)}; sync exits {status}: {said[:250]}"

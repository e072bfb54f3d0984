"""Of three machines the leader's is lost, while another is paused for 6 s. In the control, for 1 s."""

import signal
import time

from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def show(control):
    c = MachineCluster(3)
    c.must("submit", "t", "-", "--mirror", "before-commit", stdin=b"key\n")
    leader = int(c.ready()["leader"][1:])
    paused = c.pids((leader + 1) % 3)
    signal_all(paused, signal.SIGSTOP)
    c.kill(leader)
    time.sleep(1 if control else 6)
    signal_all(paused, signal.SIGCONT)
    status, out, said = c.attempt("cat", "t")
    return out != b"key\n", f"cat exits {status}: {said[-200:]}"

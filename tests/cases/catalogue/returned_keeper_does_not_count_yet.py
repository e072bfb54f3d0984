"""Of three machines, one returns just as another is paused. In the control it counts again first."""

import signal

from cases.rig.basics import until
from cases.rig.local import LocalCluster
from cases.rig.processes import signal_all


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", "-", "--mirror", "before-commit", stdin=b"old\n")
    leader = c.leader()
    first, second = ([c.pid(f"n{at}"), c.pid(f"etcd-m{at}")] for at in range(3) if f"n{at}" != leader)

    def last_rule():
        lines = sorted(
            (line.partition('"unix_ms":')[2], line)
            for at in range(3)
            for line in c.log_lines(f"n{at}", "keepers_changed")
        )
        return lines[-1][1] if lines else ""

    signal_all(first, signal.SIGSTOP)
    until(lambda: "needs all" in last_rule(), "the first to be on record as out")
    if control:
        signal_all(first, signal.SIGCONT)
        until(lambda: "needs most" in last_rule(), "it to count again")
    signal_all(second, signal.SIGSTOP)
    signal_all(first, signal.SIGCONT)
    status, _, said = c.attempt("rm", "t")
    return status != 0, f"rm exits {status}: {said[-200:]}"

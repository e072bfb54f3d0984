"""Hosts with a read-only cluster folder are restarted while their data disks are full, and a table is then
removed to make room. In the control their cluster folders can be written."""

import time

from cases.catalogue._power import PoweredCluster


def show(control):
    c = PoweredCluster(3, 1500, read_only=not control)
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"a\nb\n")
    time.sleep(3)
    for disk in c.disks:
        disk.fill()
    c.stop(0, 1, 2)
    c.start(0, 1, 2)
    time.sleep(3)
    ended = [c.log(machine).splitlines()[-1] for machine in range(3) if not c.running(machine)]
    status, _, said = c.attempt("rm", "t", timeout=45)
    return bool(ended) or status != 0, f"{len(ended)} nodes exit: {ended[:1]}; `rm` exits {status}: {said}"

"""Other files take all inodes of the data disks, the nodes are restarted, and a table is removed to make
room. In the control other files take all of their blocks."""

import contextlib
import time
from pathlib import Path

from cases.catalogue._power import PoweredCluster


def show(control):
    c = PoweredCluster(3, 600)
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"a\nb\n")
    time.sleep(6)  # for the reserves to fill
    for disk in c.disks:
        if control:
            disk.fill()
        with contextlib.suppress(OSError):
            for number in range(0 if control else 100000):
                Path(disk.top, f"empty-{number}").touch()
    c.stop(0, 1, 2)
    c.start(0, 1, 2)
    status, _, said = c.attempt("rm", "t", timeout=45)
    if status != 0:
        status, _, said = c.attempt("rm", "t", timeout=45)
    exits = [line[:400] for line in c.log(0).splitlines() if '"etcd_exited"' in line]
    return status != 0, f"`rm` exits {status}: {said}; {exits[-1:]}"

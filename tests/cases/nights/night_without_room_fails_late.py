"""The disks have a little room, but not enough for any range of a first night's mirror, which a merge needs.
Such a job is to fail after 30 s. In the control there is room."""

import os
import time

from cases.rig.basics import shell
from cases.rig.disks import fill_up
from cases.rig.inputs import random_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, own_disks=True)
    c.must("submit", "t", "--shared", random_keys("100M")[0], "--mirror", "never")
    for machine in range(0 if control else c.size):
        disk = c.disk(machine)[0]
        shell(f"fallocate -l 2000K {disk}/spare")
        shell(f"fallocate -l 600M {disk}/filler", check=False)
        fill_up(disk)
        os.unlink(f"{disk}/spare")
        shell(f"sync -f {disk}")
    began = time.monotonic()
    status, _, said = c.attempt("merge", "t", stdin=b"key\n", timeout=60)
    took = time.monotonic() - began
    c.attempt("job", "list", show=True)
    return status is None, f"after {took:.0f} s the merge exits {status}: {said[-200:]}"

"""The disks have no room for a first night's mirror, which a merge needs. The merge must end, and name the
cause, and the mirror must end once there is room. In the control, there is room."""

import os

from cases.rig.basics import shell
from cases.rig.inputs import random_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, own_disks=True)
    path, _ = random_keys("100M")
    c.must("submit", "first", "--mirror", "before-commit", stdin=b"key\n")  # the keepers take their reserves
    disks = [c.disk(machine)[0] for machine in range(c.size)]
    for disk in disks:
        room = os.statvfs(disk)
        left = (200 if control else 40) << 20
        shell(f"fallocate -l {room.f_bavail * room.f_frsize - left} {disk}/filler")
    job = c.detach("submit", "index", "--shared", path)
    c.must("job", "wait", job)
    status, _, said = c.attempt("merge", "index", stdin=b"key\n", timeout=70)
    c.attempt("job", "list", show=True)
    for disk in disks:
        os.unlink(f"{disk}/filler")
    c.must("job", "wait", job, "--mirrored", timeout=40)
    return status != 0 and (status != 1 or "space" not in said), f"the merge exits {status}: {said[-300:]}"

"""The disks have room for a first night's commit, and for the mirrored table, but not for both at once.
The mirror must end, or fail. In the control, there is ample room."""

import os

from cases.rig.basics import shell
from cases.rig.inputs import random_keys
from cases.rig.machines import MachineCluster


def show(control, must_succeed=False):
    c = MachineCluster(4, own_disks=True)
    path, wanted = random_keys("100M")
    c.must("submit", "first", "--mirror", "before-commit", stdin=b"key\n")  # the keepers take their reserves
    for machine in range(c.size):
        room = os.statvfs(disk := c.disk(machine)[0])
        left = (200 if control else 40) << 20
        shell(f"fallocate -l {room.f_bavail * room.f_frsize - left} {disk}/filler")
    job = c.detach("submit", "index", "--shared", path)
    status, _, said = c.attempt("job", "wait", job)
    if status != 0:
        return status is None or "space" not in said, f"`job wait` gave {status}: {said[-200:]}"
    c.slow_links("200mbit")
    status, _, said = c.attempt("job", "wait", job, "--mirrored", timeout=90)
    c.attempt("job", "status", job, show=True)
    c.require_table("index", wanted)
    has_shown = status != 0 if must_succeed else status is None
    return has_shown, f"`job wait --mirrored` gave {status} within 90 s: {said[-200:]}"

"""Each disk has 20 MiB left, and a takedown of 15 MB is refused for want of room, with "nothing was changed".
A job of 2 MB must then still fit. In the control, the takedown is left out."""

import os
import random
import time

from cases.rig.basics import shell, wait
from cases.rig.disks import Disk
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_file, write_keys


def show(control):
    c = HostCluster(4, memory="1G", start=False)
    disks = [Disk(c, machine, 600) for machine in range(c.size)]
    c.start(*range(c.size))
    c.ready()
    dice = random.Random(1)
    path = write_keys("keys", [b"k" + dice.randbytes(399).translate(None, b"\r\n") for _ in range(37_000)])
    c.must("submit", "index", "--shared", os.path.abspath(path), "--mirror", "before-commit")
    time.sleep(10)  # the runs go, and the reserves are taken

    def room_kib():
        return [(one := os.statvfs(disk.top)).f_bavail * one.f_frsize >> 10 for disk in disks]

    for disk, free in zip(disks, room_kib()):
        shell(f"fallocate -l {free - (20 << 10)}K {disk.top}/filler")
    if not control:
        if c.attempt("takedown", "add", "index", "--keys", path, show=True)[0] == 0:
            return False, "the takedown fitted"
    wait(lambda: min(room_kib()) > 10_000, 45)  # longer than a removed table keeps its space
    room = room_kib()
    status, _, said = c.attempt("submit", "other", "--shared", os.path.abspath(url_file("other", "2M")))
    return status != 0, f"the disks have {room} KiB left, and the job exits {status}: {said[-250:]}"

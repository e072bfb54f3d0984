"""A drain is stuck since the other disks are nearly full. The operator frees them and drains again.
The copies then get through, but over slow links none ends within 45 s. The drain must go on, since slow links
cost only time. In the control, the disks were never full."""

import glob
import os
import time

from cases.rig.basics import need_luck, say, shell
from cases.rig.disks import fill_up
from cases.rig.inputs import random_keys
from cases.rig.machines import MachineCluster


def drain_after_freeing(control):
    """Returns whether the drain failed, whether only for lack of etcd's quorum, and what was seen."""
    c = MachineCluster(4, own_disks=True)
    c.must("submit", "t", "--shared", random_keys("100M")[0], "--mirror", "before-commit")
    time.sleep(3)
    disks = [c.disk(machine)[0] for machine in range(3)]
    if not control:
        for disk in disks:
            shell(f"fallocate -l 2000K {disk}/spare")
            shell(f"fallocate -l 600M {disk}/filler", check=False)
            fill_up(disk)
            shell(f"rm {disk}/spare && sync -f {disk}")
        status, _, said = c.attempt("cluster", "drain", "n3", timeout=50)
        assert status != 0, said
    c.slow_links("1mbit")
    for disk in disks:
        shell(f"rm -f {disk}/filler*")
    status, _, said = c.attempt("cluster", "drain", "n3", timeout=52)
    arrived = sum(map(os.path.getsize, glob.glob(f"{c.data}/n?/scratch/*.upload")))
    free = min(os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize for disk in disks)
    say(f"{arrived >> 10} KiB of copies have arrived, and each disk has {free >> 20} MiB free")
    failed = status not in (0, None)
    lost_quorum = status == 1 and "etcd has no quorum" in said.splitlines()[-1] and "No space" not in said
    return failed, lost_quorum, f"with {free >> 20} MiB free, the drain exits {status}: {said[-400:]}"


def show(control):
    failed, lost_quorum, saw = drain_after_freeing(control)
    need_luck(not lost_quorum, saw)  # `slowed_links_cost_etcd_its_quorum` shows that bug
    return failed, saw

"""One disk of four has just room for its node's sorted share of a merge's shared input, 40 MB into a small
table. Its slices then do not fit in memory, and cannot spill. With one machine at fault the job must succeed.
In the control, that disk is full from the start."""

import glob
import os

from cases.rig.basics import shell, until
from cases.rig.disks import fill_up, mount_ext4
from cases.rig.hosts import HostCluster
from cases.rig.inputs import random_keys, sorted_text


def start_with_one_small_disk(memory):
    c = HostCluster(4, start=False, memory=memory)
    os.makedirs(disk := c.disk(3)[0])
    mount_ext4(disk, 300)
    c.start(*range(c.size))
    c.ready()
    return c, disk


def measure_run(c, disk, path):
    """The size of n3's sorted share of this input."""
    job = c.commit("submit", "probe", "--shared", path, "--mirror", "never")["job"]
    size = sum(map(os.path.getsize, glob.glob(f"{disk}/data/{job}/run-*")))
    c.must("rm", "probe")
    return size


def leave_room(c, disk, size):
    def is_tidy():
        links = shell(f"ls -l /proc/{c.processes[3].pid}/fd", check=False)
        return "/run-" not in links and not glob.glob(f"{disk}/data/*/run-*")

    until(is_tidy, "the last runs to go", 25)
    shell(f"rm -f {disk}/filler && sync -f {disk}")
    room = os.statvfs(disk)
    shell(f"fallocate -l {room.f_bavail * room.f_frsize - size} {disk}/filler")


def show(control):
    c, disk = start_with_one_small_disk("64M")
    path, wanted = random_keys("40M")
    run_bytes = measure_run(c, disk, path)
    for table in "abc":
        c.must("submit", table, "--mirror", "before-commit", stdin=b"key\n")
    for table in "abc":
        if control:
            fill_up(disk)
        else:
            leave_room(c, disk, run_bytes + 500_000)
        status, _, said = c.attempt("merge", table, "--shared", path)
        if status != 0:
            return True, f"with only n3's disk full, the merge exits {status}: {said[-250:]}"
        c.require_table(table, sorted_text(wanted + b"key\n"))
    return False, "three merges committed"

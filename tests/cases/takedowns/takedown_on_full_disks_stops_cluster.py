"""On full disks, one takedown of a permitted size leaves the cluster without a leader, so neither `rm` nor
reads work."""

import os
import subprocess
import time

from cluster_fixture import BINARY

from cases.rig.basics import shell
from cases.rig.machines import MachineCluster


def share_disks_with_etcd(c):
    """As by default. The rig gives only the node's folder a disk of its own."""
    c.stop(*range(c.size), kill=True)
    for machine in range(len(c.config()["etcd"])):
        disk, folder = c.disk(machine)
        shell(f"mv {folder} {disk}/etcd && mkdir {folder} && mount --bind {disk}/etcd {folder}")
    c.start(*range(c.size))
    c.ready()


def fill_disks(c):
    for i in range(c.size):
        room = os.statvfs(c.disk(i)[0])
        shell(
            f"fallocate -l {room.f_bavail * room.f_frsize} "
            f"{c.disk(i)[0]}/filler; cat /dev/zero > {c.disk(i)[0]}/filler2",
            check=False,
        )


def show(control, etcd_apart=False, at_once=False):
    c = MachineCluster(4, memory="1G", own_disks=True)
    if not etcd_apart:
        share_disks_with_etcd(c)
    keys = subprocess.run(
        [BINARY, "gen", "binary" if etcd_apart else "urls", "--bytes", "40M"], capture_output=True, check=True
    ).stdout.split(b"\n")[:-1]
    path = c.write("keys", keys)
    for table in ("index", "old"):
        c.must("submit", table, "--shared", path, "--mirror", "before-commit")
    c.must("submit", "small", "--mirror", "before-commit", stdin=b"key\n")
    time.sleep(3)
    full = range(c.size)
    if not at_once:
        fill_disks(c)
    listed, size = [], 0
    for key in sorted({key for key in keys if b"\r" not in key})[1::2]:
        if (size := size + len(key) + 32) > (100_000 if control else 16_000_000):  # the limit is 16 MiB
            break
        listed.append(key)

    def tell(*words):
        began = time.time()
        status, _, errors = c.attempt(*words)
        print(
            *words[:3],
            f"exited {status} after {time.time() - began:.0f} s:",
            errors.strip()[-400:],
            flush=True,
        )
        return status

    list_path = c.write("list", listed)
    if at_once:
        fill_disks(c)
    tell("takedown", "add", "index", "--keys", list_path)
    time.sleep(20)
    statuses = [tell("rm", "old"), tell("cat", "small")]
    for i in full:
        shell(f"rm {c.disk(i)[0]}/filler*")
    c.ready()
    print("once space is freed by hand:", c.json("takedown", "list", "index", "--json"))
    return (
        any(statuses),
        f"after a takedown of {len(listed):,} keys on full "
        f"disks, rm exited {statuses[0]} and cat {statuses[1]}",
    )

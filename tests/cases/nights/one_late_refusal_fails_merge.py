"""Over thin links, the last copy of a first night's mirror has run for 50 s when its target's disk fills. The
three other disks have ample room. A merge and `job wait --mirrored`, which wait for that mirror, must
succeed. In the control, the disk fills after 5 s."""

import glob
import os
import random
import subprocess
import time

from cases.rig.basics import say, shell, until
from cases.rig.disks import fill_up
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, memory="64M", own_disks=True)
    dice = random.Random(1)
    # They share so long a prefix that they stay in one range.
    keys = [b"x" * 320_000 + dice.randbytes(300_000).replace(b"\n", b" ") for _ in range(60)]
    path = c.write("keys", keys)
    c.must("submit", "first", "--mirror", "before-commit", stdin=b"key\n")  # the keepers take their reserves
    c.slow_links("50mbit")
    job = c.detach("submit", "index", "--shared", path)
    c.must("job", "wait", job)
    c.slow_links("1500kbit")
    waiters = {
        "job wait --mirrored": c.spawn_for_text("job", "wait", job, "--mirrored"),
        "merge": c.spawn_for_text("merge", "index", "--shared", c.write("more", [b"y"])),
    }
    time.sleep(5 if control else 50)
    say(c.holders("index"))
    arriving = until(lambda: glob.glob(f"{c.data}/n*/scratch/*.upload"), "a copy under way", 5)
    disk = os.path.dirname(os.path.dirname(max(arriving, key=os.path.getsize)))
    fill_up(disk)
    say(f"{disk} is full")
    time.sleep(5)
    for machine in range(c.size):
        shell(f"tc -n m{machine} qdisc del dev eth0 root")
    failures = []
    for name, waiter in waiters.items():
        try:
            said = waiter.communicate(timeout=60)[0].strip()
        except subprocess.TimeoutExpired:
            return True, f"`{name}` had not ended after 60 s"
        if waiter.returncode != 0:
            failures.append(f"`{name}` exits {waiter.returncode}: {said[-330:]}")
    until(lambda: c.is_safe("index"), "the mirror, with no room freed", 30)
    return bool(failures), "; ".join(failures) or "both succeeded"

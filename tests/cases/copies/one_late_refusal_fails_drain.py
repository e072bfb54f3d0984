"""Over thin links, the last copy that a drain needs has run for 55 s when its target's disk fills. Other
disks have ample room, so the drain must succeed. In the control, the disk fills after 5 s."""

import glob
import os
import random
import time

from cases.rig.basics import shell, until
from cases.rig.disks import fill_up
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(5, memory="64M", own_disks=True)
    dice = random.Random(1)
    # They share so long a prefix that they stay in one range.
    keys = [b"x" * 320_000 + dice.randbytes(300_000).replace(b"\n", b" ") for _ in range(60)]
    c.must("submit", "index", "--shared", c.write("keys", keys), "--mirror", "before-commit")
    c.slow_links("1500kbit")
    drain = c.spawn_for_text("cluster", "drain", c.holders("index")[0][0])
    time.sleep(5 if control else 55)
    arriving = until(lambda: glob.glob(f"{c.data}/n*/scratch/*.upload"), "a copy under way", 10)
    fill_up(os.path.dirname(os.path.dirname(max(arriving, key=os.path.getsize))))
    time.sleep(5)
    for machine in range(c.size):
        shell(f"tc -n m{machine} qdisc del dev eth0 root")
    said = drain.communicate(timeout=60)[0].strip()
    until(lambda: c.is_safe("index"), "the repair, with no room freed", 30)
    return drain.returncode != 0, f"the drain exits {drain.returncode}: {said[-330:]}"

"""A merge moves a range that costs almost half of the byte bound, and the new owner's disk has no room for
it. The bound can pay for the range once more, so the merge must commit. In the control that disk has room."""

import os
import random

from cases.rig.basics import need_luck, shell
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, memory="64M", own_disks=True)
    dice = random.Random(1)
    keys = [b"x" * 320_000 + dice.randbytes(300_000).replace(b"\n", b" ") for _ in range(60)]
    c.must("submit", "t", "--shared", c.write("keys", keys), "--mirror", "before-commit")
    disk = c.disk(min({0, 1, 2, 3} - {int(name[1:]) for name in c.holders("t")[0]}))[0]
    room = os.statvfs(disk)
    shell(f"fallocate -l {room.f_bavail * room.f_frsize - ((200 if control else 3) << 20)} {disk}/filler")
    for _ in range(1 if control else 12):
        keys.append(b"y")
        job = c.detach("merge", "t", "--shared", c.write("more", [b"y"]), "--keep", 1)
        status, _ = c.follow(job, 60)
        if status["state"] != "committed":
            return True, f"the merge is {status['state']}: {status.get('error') or status['waiting_for']}"
        report = c.report(job)
        if (sent := report["bytes"]["sort"]) > 25_000_000:
            break
    need_luck(control or sent > 25_000_000, "a merge whose range goes to the full disk")
    assert c.keys("t") == sorted(keys)
    return sent > report["sort_bound"], f"it sent {sent:,} sorting bytes of {report['sort_bound']:,}"

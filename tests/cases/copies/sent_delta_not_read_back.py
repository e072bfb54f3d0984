"""A node is sent the second copies of a merge's deltas. "A copy that is sent or rewritten counts only once it
has been read back from its disk", since the page cache has even what the disk has lost. In the control, the
case reads the files itself."""

import glob
import os
import random
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def keys(name, count):
    dice = random.Random(name)
    return write(f"{ROOT}/{name}", [dice.randbytes(20).hex().encode() + b"\n" for _ in range(count)])


def show(control):
    c = LocalCluster(3)
    c.give_own_disk("n2")
    device = os.stat(c.dir("n2")).st_dev
    counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    def bytes_read():
        return 512 * int(counters.read_text().split()[2])

    c.must("submit", "t", "--shared", keys("base", 400_000), "--mirror", "before-commit")
    time.sleep(3)
    c.must("verify", "t")  # so that the merge need not check its base, and finds it in the cache
    before = bytes_read()
    job = c.commit("merge", "t", "--shared", keys("more", 60_000))["job"]
    files = {os.stat(path).st_ino: path for path in glob.glob(f"cluster/n2/data/{job}/segment-*")}.values()
    for path in files if control else []:
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            file.read()
    read, stored = bytes_read() - before, sum(map(os.path.getsize, files))
    assert stored > 1 << 18 and not c.table("t")["at_risk"]
    # About half of them were sent to it, and it made the rest, which it reads back too.
    return read < 0.9 * stored, f"it has stored {stored} bytes of deltas, and read {read} beyond the base"

"""A file is written anew, at the same size, while `submit` reads it, on a file system whose times have whole
seconds (ext4 with 128-byte inodes). Both writes fall into one second, and the file system's clock is
5 s behind the reader's. Control: the clocks agree."""

import glob
import os
import signal
import time
from pathlib import Path

from cases.rig.basics import need, need_root
from cases.rig.disks import mount_ext4
from cases.rig.local import LocalCluster


def show(control):
    need_root("a loop device")
    old, new = (
        b"".join(b"org,example)/%s/%09d%s\n" % (tag, n, b"x" * 70) for n in range(600_000))
        for tag in (b"old", b"new")
    )
    os.mkdir("disk")
    mount_ext4("disk", 256, "-I 128")
    path = Path("disk/keys.cdx")
    c = LocalCluster(3, memory="256M")

    if not control:  # the reader's clock is 5 s ahead of the file system's
        libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        need(libraries, "libfaketime: run scripts/setup --test")
        c.env |= {"LD_PRELOAD": libraries[0], "FAKETIME": "+5"}
        c.env |= {"NO_FAKE_STAT": "1", "DONT_FAKE_MONOTONIC": "1"}

    def write(text):
        with open(path, "r+b" if path.exists() else "wb") as file:
            file.write(text)
        return int(path.stat().st_ctime)

    for attempt in range(8):
        time.sleep(1.02 - time.time() % 1)
        second = write(old)
        client = c.spawn_for_text("submit", f"t{attempt}", path)
        while int(Path(f"/proc/{client.pid}/io").read_text().split()[1]) < 4 << 20:
            time.sleep(0.001)
        client.send_signal(signal.SIGSTOP)  # only to make the moment certain
        in_time = write(new) == second
        client.send_signal(signal.SIGCONT if in_time else signal.SIGKILL)
        said = client.communicate()[0]
        if in_time:
            break
    else:
        return False, "the job never began to read within the second of the first write"
    if client.returncode != 0:
        return False, "the job failed: " + said.splitlines()[-1]
    table = c.must("cat", f"t{attempt}")
    counts = table.count(b"/old/"), table.count(b"/new/")
    return table not in (old, new), f"exit 0 with {counts[0]} old keys and {counts[1]} new ones"

"""A file arrives just after a job's listing, in the same second, on a file system whose times have whole
seconds (ext4 with 128-byte inodes). One node is paused meanwhile. The control's has nanoseconds."""

import os
import signal
import time
from pathlib import Path

from cases.rig.basics import ROOT, need_root
from cases.rig.disks import mount_ext4
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    need_root("a loop device")
    (disk := Path(ROOT, "disk")).mkdir()
    mount_ext4(disk, 64, "-I 256" if control else "-I 128")
    write(disk / "in/old", [b"old\n"])
    write(disk / "new", [b"new\n"])
    c = LocalCluster(4, memory="256M", inputs=[disk])
    pid = c.pid("n2" if c.leader() == "n1" else "n1")
    time.sleep(1.02 - time.time() % 1)
    os.kill(pid, signal.SIGSTOP)  # so that it lists after the arrival
    client = c.spawn_for_text("submit", "t", "--shared", disk / "in/*")
    time.sleep(0.7)
    (disk / "new").rename(disk / "in/new")
    os.kill(pid, signal.SIGCONT)
    said = client.communicate(timeout=120)[0]
    if client.returncode != 0:
        return True, "none of the job's files changed, yet: " + said.splitlines()[-1][:220]
    return False, f"committed {c.keys('t')}"

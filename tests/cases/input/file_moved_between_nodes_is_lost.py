"""One node is paused for two seconds as a `--local` job begins, and a file is moved from its folder to that
of a node which has listed its own already. The control moves it before the job. Variant: `load`."""

import os
import signal
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control, load=False):
    data = Path(ROOT, "data")
    for node in range(5):
        write(data / f"n{node}" / "own", [b"own %d\n" % node])
    c = LocalCluster(5, memory="256M", inputs=[data])
    slow = "n4" if c.leader() != "n4" else "n3"
    moved = write(data / ("n0" if control else slow) / "moved", [b"moved\n"])
    os.kill(pid := c.pid(slow), signal.SIGSTOP)
    client = c.spawn_for_text("load" if load else "submit", "t", "--local", data / "{node}" / "*")
    time.sleep(2)
    if not control:
        os.rename(moved, data / "n0" / "moved")
    os.kill(pid, signal.SIGCONT)
    said = client.communicate(timeout=120)[0]
    if client.returncode != 0:
        return "moved" not in said, f"the job failed: {said[-300:]}"
    if load:
        c.must("submit", "t", "--dataset", "t")
    keys = c.keys("t")
    return keys.count(b"moved") != 1, f"exit 0 with {keys}"

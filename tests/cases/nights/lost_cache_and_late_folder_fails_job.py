"""As `lost-cache-fails-job`, but the night also has a folder that was written before the old files, and is
only now renamed into place. In the control, it is written after them."""

import os
import random
import shutil
import signal
import time

from cases.rig.basics import ROOT
from cases.rig.inputs import write_keys
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(4, memory="256M", inputs=[ROOT], timeout=240)
    dice, wanted = random.Random(1), []

    def add(path, keys):
        wanted.extend(keys)
        write_keys(path, keys)

    def add_night(day, lines):
        for node in range(4):
            for site in range(600):
                start = b"com,site%d)/articles/some-long-title-" % site
                keys = [b"%s%d" % (start, dice.randrange(10**12)) for _ in range(lines)]
                add(f"in/n{node}/main/site{site:03d}-day{day}", keys)

    def stage():
        for node in range(4):
            add(f"stage{node}/file", [b"com,late)/%d" % node])

    nightly = ("submit", "t", "--local", ROOT + "/in/{node}/*/*", "--patience", "90s")
    if not control:
        stage()
    add_night(1, 100)
    time.sleep(2.5)
    c.must("job", "wait", c.commit(*nightly)["job"], "--mirrored")
    add_night(2, 10)
    if control:
        stage()
    for node in range(4):
        os.rename(f"stage{node}", f"in/n{node}/late")

    leader = c.leader()
    lost, paused = [f"n{node}" for node in range(4) if f"n{node}" != leader][:2]
    os.kill(pid := c.pid(paused), signal.SIGSTOP)  # which holds the job open
    job = c.detach(*nightly)
    time.sleep(1)
    c.kill(lost)
    os.kill(pid, signal.SIGCONT)
    shutil.rmtree(f"{c.folder}/{lost}")
    c.start_all()

    status, _, said = c.attempt("job", "wait", job)
    if status == 0:
        return c.keys("t") != sorted(wanted), "the job committed"
    return True, f"with all nodes up and all input in place, the job failed: {said[-200:]}"

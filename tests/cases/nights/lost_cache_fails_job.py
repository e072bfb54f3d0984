"""A node loses its `digests/` cache (it returns with an empty disk) during an appended --local night whose
new files lie between the old ones. The control does the same to a --from-scratch job."""

import os
import random
import shutil
import signal
import time

from cases.rig.basics import ROOT
from cases.rig.inputs import write_keys
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(4, memory="256M", inputs=[ROOT], timeout=240)
    dice = random.Random(1)
    wanted = []

    def add_night(day, lines):
        for node in range(4):
            for site in range(600):
                keys = [
                    b"com,site%d)/articles/some-long-title-%d" % (site, dice.randrange(10**12))
                    for _ in range(lines)
                ]
                wanted.extend(keys)
                write_keys(f"{ROOT}/in/n{node}/site{site:03d}-day{day}", keys)

    nightly = ("submit", "t", "--local", ROOT + "/in/{node}/*", "--patience", "90s")
    add_night(1, 100)
    time.sleep(2.5)
    cluster.must("job", "wait", cluster.commit(*nightly)["job"], "--mirrored")
    add_night(2, 10)

    # A short pause of one node only holds the job open, so that the other is lost in mid-job every time.
    leader = cluster.status()["leader"]
    lost, paused = [f"n{node}" for node in range(4) if f"n{node}" != leader][:2]
    os.kill(cluster.pid(paused), signal.SIGSTOP)
    try:
        job = cluster.must(*nightly, "--detach", *(["--from-scratch"] if control else [])).decode().strip()
        time.sleep(1)
        cluster.kill(lost)
    finally:
        os.kill(cluster.pid(paused), signal.SIGCONT)
    shutil.rmtree(f"{cluster.folder}/{lost}")
    cluster.start_all()

    code, _, said = cluster.attempt("job", "wait", job)
    if code == 0:
        return cluster.keys("t") != sorted(wanted), "the job committed"
    error = cluster.report(job).get("error", said)
    return True, f"with all nodes up and all input in place, the job failed: {error}"

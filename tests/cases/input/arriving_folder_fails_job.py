"""A finished folder is renamed into place just after a job has fixed its input. In the control, a single
file is."""

import os
import signal
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    data = folder / "data"
    for name in ("in/day1", "stage"):
        (data / name).mkdir(parents=True)
    for number in range(4):
        (data / "in" / "day1" / f"f{number}").write_bytes(url_text(str(number), 30_000))
    (data / "stage" / "late").write_bytes(b"late\n")
    cluster = LocalCluster(4, memory="256M", inputs=[data])
    pid = cluster.pid(next(name for name in ("n1", "n2") if name != cluster.leader()))
    os.kill(pid, signal.SIGSTOP)  # for under a second, so that it lists after the arrival
    client = cluster.spawn_for_text("submit", "t", "--shared", f"{data}/in/*/*")
    time.sleep(0.7)
    if control:
        (data / "stage" / "late").rename(data / "in" / "day1" / "late")
    else:
        (data / "stage").rename(data / "in" / "day2")
    os.kill(pid, signal.SIGCONT)
    said = client.communicate(timeout=120)[0]
    if client.returncode != 0:
        return True, "none of the job's files changed, yet: " + said.splitlines()[-1][:220]
    return False, f"committed {len(cluster.must('cat', 't').splitlines())} keys"

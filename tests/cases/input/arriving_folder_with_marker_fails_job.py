"""As `arriving-folder-fails-job`, but the producer then marks the folder with _SUCCESS. In the control, it
does not."""

import os
import signal
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    data = Path(ROOT, "data")
    for number in range(4):
        write(data / f"in/day1/f{number}", [url_text(str(number), 30_000)])
    write(data / "stage/late", [b"late\n"])
    c = LocalCluster(4, memory="256M", inputs=[data])
    pid = c.pid("n2" if c.leader() == "n1" else "n1")
    os.kill(pid, signal.SIGSTOP)  # for a second, so that it lists after the arrival
    client = c.spawn_for_text("submit", "t", "--shared", f"{data}/in/*/*")
    time.sleep(1)
    (data / "stage").rename(data / "in/day2")
    if not control:
        (data / "in/day2/_SUCCESS").touch()
    os.kill(pid, signal.SIGCONT)
    said = client.communicate(timeout=120)[0]
    if client.returncode != 0:
        return True, "none of the job's files changed, yet: " + said.splitlines()[-1][:220]
    return False, f"committed {len(c.keys('t'))} keys"

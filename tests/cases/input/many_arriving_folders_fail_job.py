"""As `arriving-folder-with-marker-fails-job`, with 100 folders. In the control, there are 20."""

import os
import signal
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control, busy=False):
    data = Path(ROOT, "data")
    write(data / "in/day/keys", [url_text("a", 100_000)])
    late = [f"late{number}" for number in range(20 if control else 100)]
    for name in late:
        write(data / name / "keys", [b"late\n"])
        write(data / f"in/not-{name}/keys", [b"old\n"])
    c = LocalCluster(4, memory="256M", inputs=[data])
    pid = c.pid("n2" if c.leader() == "n1" else "n1")
    os.kill(pid, signal.SIGSTOP)  # for a second, so that it lists after the arrivals
    client = c.spawn_for_text("submit", "t", "--shared", f"{data}/in/*/*")
    time.sleep(1)
    for name in late:
        ((data / name).rename(data / "in" / name) / "_SUCCESS").touch()
        if busy:
            (data / f"in/not-{name}/_SUCCESS").touch()
    os.kill(pid, signal.SIGCONT)
    said = client.communicate(timeout=120)[0]
    if client.returncode != 0:
        return True, "none of the job's files changed, yet: " + said.splitlines()[-1][:220]
    return False, f"committed {len(c.keys('t'))} keys"

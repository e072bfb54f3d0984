"""As `arrivals-among-busy-folders-fail-job`, with 1,500 folders of each kind. The control has 100."""

import os
import signal
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    data = Path(ROOT, "data")
    late = [f"late{number}" for number in range(100 if control else 1500)]
    for name in late:
        write(data / name / "keys", [b"late\n"])
        write(data / f"in/not-{name}/keys", [b"old\n"])
    c = LocalCluster(4, memory="256M", inputs=[data])
    pid = c.pid("n2" if c.leader() == "n1" else "n1")
    os.kill(pid, signal.SIGSTOP)  # so that it lists after the arrivals
    client = c.spawn_for_text("submit", "t", "--shared", f"{data}/in/*/*")
    time.sleep(1)
    for name in late:
        ((data / name).rename(data / "in" / name) / "_SUCCESS").touch()
        (data / f"in/not-{name}/_SUCCESS").touch()
    os.kill(pid, signal.SIGCONT)
    said = client.communicate(timeout=120)[0]
    if client.returncode != 0:
        return True, "none of the job's files changed, yet: " + said.splitlines()[-1][:220]
    return False, f"committed {len(c.keys('t'))} keys"

"""Each node's `{node}` folder is a link to one common folder. One node is paused for two seconds as a
`--local` job begins, and a new file is renamed into the folder meanwhile. All nodes match the same files, so
the first must read them. In the control, the pattern names the common folder itself."""

import os
import signal
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    data = Path(ROOT, "data")
    write(data / "all" / "old", [url_text("old", 1000)])
    for node in range(4):
        os.symlink("all", data / f"n{node}")
    c = LocalCluster(4, inputs=[data])
    pid = c.pid("n3" if c.leader() != "n3" else "n2")
    os.kill(pid, signal.SIGSTOP)
    job = c.detach("submit", "t", "--local", data / ("all" if control else "{node}") / "*")
    time.sleep(1)
    os.rename(write(data / "draft", [url_text("new", 10)]), data / "all" / "new")
    time.sleep(1)
    os.kill(pid, signal.SIGCONT)
    status, _ = c.follow(job, 40)
    if status.get("state") != "committed":
        return True, f"{status.get('state')}: {status.get('error')}"
    count = len(c.keys("t"))
    return count not in (1000, 1010), f"committed {count} keys"

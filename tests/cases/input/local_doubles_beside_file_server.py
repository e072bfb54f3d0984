"""Two nodes see a folder on its disk. The third has it at the same path through FUSE, which shows the time
of modification as the time of change, as sshfs does. In the control, FUSE passes the times on.

A file that several nodes see is read once, or the job fails."""

import os
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    data = Path(ROOT, "data")
    os.utime(write(data / "keys", [url_text("a", 1000)]), (1_700_000_000, 1_700_000_000))  # as `rsync -t`
    view = Mount(data, ROOT + "/view", options=() if control else ["--ctime-from-mtime"]).place
    c = LocalCluster(3, memory="256M", inputs=[data])
    c.restart_gently("n2", [(view, data)])
    status, _, said = c.attempt("submit", "t", "--local", data / "*")
    if status != 0:
        return False, "refused: " + said[-200:]
    count = len(c.keys("t"))
    return count != 1000, f"committed {count} keys from one file of 1000"

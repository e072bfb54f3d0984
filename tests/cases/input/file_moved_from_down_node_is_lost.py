"""A `--local` job has listed three nodes' files and waits for the fourth. A file is moved from that node's
folder to another's, and the node returns. The control moves it before the job."""

import os
from pathlib import Path

from cases.rig.basics import ROOT, until
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    data = Path(ROOT, "data")
    for node in range(4):
        write(data / f"n{node}" / "own", [b"own %d\n" % node])
    c = LocalCluster(4, memory="256M", inputs=[data])
    c.kill(late := "n3" if c.leader() != "n3" else "n2")
    until(lambda: not c.is_up(late), "the node to be down")
    moved = write(data / ("n0" if control else late) / "moved", [b"moved\n"])
    job = c.detach("submit", "t", "--local", data / "{node}" / "*")
    until(lambda: c.json("job", "status", job, "--json")["done"] == 3, "the first lists")
    if not control:
        os.rename(moved, data / "n0" / "moved")
    c.start_all()
    status, _ = c.follow(job, 60)
    if status.get("state") != "committed":
        return control or status.get("state") != "failed", f"{status.get('state')}: {status.get('error')}"
    keys = c.keys("t")
    return b"moved" not in keys, f"committed {keys}"

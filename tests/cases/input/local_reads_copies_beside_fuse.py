"""Each node has files of its own at one path, two on a disk and one through FUSE. All have the same names,
sizes and times of modification. One kind differs only in its last line, and FUSE shows made-up times of
change for it. The other is a plain copy, and FUSE passes its times on. In the control, no node uses FUSE.

Files that only look alike must all be read."""

import os
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    data = Path(ROOT, "data")
    kinds = {"alike": ["--ctime-from-mtime"], "copies": []}
    for kind in kinds:
        (data / kind).mkdir(parents=True)
    c = LocalCluster(3, memory="256M", inputs=[data])
    for node in range(3):
        binds = []
        for kind, options in kinds.items():
            own = Path(ROOT, f"{kind}{node}")
            last = b"last %d\n" % (node if kind == "alike" else 0)
            os.utime(write(own / "keys", [url_text("a", 999), last]), (1_700_000_000, 1_700_000_000))
            view = own if control or node < 2 else Mount(own, f"{own}-view", options=options).place
            binds.append((view, data / kind))
        c.restart_gently(f"n{node}", binds)
    status, _, said = c.attempt("submit", "t", "--local", data / "*/*")
    if status != 0:
        return True, "refused: " + said[-200:]
    count = len(c.keys("t"))
    return count != 6000, f"committed {count} keys of 6000"

"""Two machines of three are given other bytes for each shared file, under the same size and time of
modification. The job must commit the true keys, or fail. In the control, all get the true bytes."""

import os
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    shared, other = Path(ROOT, "shared"), Path(ROOT, "other")
    for folder, tag in (shared, "true"), (other, "true" if control else "fake"):
        for shard in range(6):
            os.utime(write(folder / str(shard), [url_text(f"{tag}{shard}", 1000)]), (1, 1))
    c = LocalCluster(3, inputs=[shared])
    for name in "n1", "n2":
        c.restart_gently(name, [(other, shared)])
    status, _, said = c.attempt("submit", "t", "--shared", shared / "*", "--patience", "10s")
    if status != 0:
        return control, f"the job failed: {said[-300:]}"
    wrong = c.must("cat", "t").count(b"fake")
    return wrong > 0, f"exit 0 with {wrong} wrong keys"

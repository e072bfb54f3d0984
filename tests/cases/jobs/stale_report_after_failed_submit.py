"""A nightly `submit --report FILE` runs while the cluster is down. A failed job writes its report too, with
an id of zeros if it never reached the cluster, so FILE must not still say that a job committed. In
the control, the cluster is up, and the job fails for lack of its input."""

import json
from pathlib import Path

from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    words = ("submit", "t", write("keys", [b"a\n"]), "--report", "tonight.json")
    c.must(*words)
    if control:
        Path("keys").unlink()
    else:
        c.must("cluster", "down")
    status, _, said = c.attempt(*words)
    assert status == 1, said
    state = json.loads(Path("tonight.json").read_text())["state"] if Path("tonight.json").exists() else None
    return state == "committed", f"submit exits 1 ({said[:60]}), and the report says {state}"

"""A table of about 100 ranges, whose keys share their first 250 KB, is backed up over HTTP. No node may pass
`--memory`. The control uses the command."""

import random
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster


def show(control):
    (shared := Path(ROOT, "shared")).mkdir()
    c = LocalCluster(3, memory="64M", outputs=[shared])
    dice = random.Random(1)
    with open("keys", "w") as keys:
        keys.writelines("k" * 250_000 + dice.randbytes(20_000).hex() + "\n" for _ in range(1000))
    c.must("submit", "t", "keys", "--mirror", "before-commit")
    c.must("cluster", "down")  # so that the peaks are the backup's
    c.start_all()
    if control:
        c.must("backup", "t", shared / "t")
    else:
        status, body, _ = c.ask(0, f"/v1/tables/t/backup?place={shared}/t", "POST", timeout=120)
        assert status == 200, body
    peaks = c.peaks()
    return max(peaks.values()) > 64, f"the nodes' peaks are {peaks} MiB"

"""Many tables get large appends of long keys at once. No node may pass `--memory`. The control submits."""

import random
from pathlib import Path

from cases.rig.local import LocalCluster


def show(control, small=False):
    c = LocalCluster(3, memory="64M")
    dice = random.Random(1)
    keys = ("k" * 500_000 + dice.randbytes(200_000).hex() + "\n" for _ in range(1 if small else 30))
    Path("keys").write_text("".join(keys))
    verb = "submit" if control else "append"
    for _ in range(5 if small else 2):
        errors, _ = c.at_once([(verb, f"t{table}", "keys") for table in range(12)])
        assert not errors, errors
    peaks = c.peaks()
    return max(peaks.values()) > 64, f"the nodes' peaks are {peaks} MiB"

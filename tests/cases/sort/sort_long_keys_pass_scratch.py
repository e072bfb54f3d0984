"""`sort -S 24M` on 100 keys of 1 MB, with scratch room of 1.04 times the input. The control's keys have
100 KB.

Scratch must stay within the size of the input's text."""

import base64
import random
import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import ROOT


def show(control):
    folder, dice, count = Path(ROOT), random.Random(1), 1000 if control else 100
    with open(folder / "in", "wb") as file:
        file.writelines(base64.b64encode(dice.randbytes(75_000_000 // count)) + b"\n" for _ in range(count))
    size = (folder / "in").stat().st_size
    (folder / "scratch").mkdir()
    script = (
        f"mount -t tmpfs -o size={size * 104 // 100} scratch scratch || "
        'exit 99; exec "$0" sort -S 24M --parallel 2 -T scratch in > /dev/null'
    )
    done = subprocess.run(
        ["unshare", "-m", "sh", "-c", script, BINARY], cwd=folder, capture_output=True, text=True
    )
    if done.returncode not in (0, 2):
        raise RuntimeError(done.stderr)
    return done.returncode != 0, f"exit {done.returncode} on {size >> 20} MiB of input; {done.stderr.strip()}"

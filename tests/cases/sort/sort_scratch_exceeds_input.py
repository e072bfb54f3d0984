"""`sort -S 24M` with scratch room of 1.15 times the input, which has one key of 1 MB. The control lacks
that key."""

import base64
import random
import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import ROOT


def show(control):
    folder = Path(ROOT)
    dice = random.Random(1)
    with open(folder / "in", "wb") as file:
        if not control:
            file.write(b"k" * 1_000_000 + b"\n")
        for _ in range(150):
            file.write(base64.encodebytes(dice.randbytes(1_000_000)))
    size = (folder / "in").stat().st_size
    (folder / "scratch").mkdir()
    script = (
        f"mount -t tmpfs -o size={size * 115 // 100} scratch scratch || "
        f'exit 99; exec "$0" sort -S 24M --parallel 2 -T scratch in -o out'
    )
    done = subprocess.run(
        ["unshare", "-m", "sh", "-c", script, BINARY], cwd=folder, capture_output=True, text=True
    )
    if done.returncode not in (0, 2):
        raise RuntimeError(done.stderr)
    return done.returncode != 0, f"exit {done.returncode} on {size >> 20} MiB of input; {done.stderr.strip()}"

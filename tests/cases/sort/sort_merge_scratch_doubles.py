"""`sort -m -S 64M` on 20 sorted files that `zstd -19` could have packed (a window of 8 MiB), with scratch
room of 1.1 times their text. The control's window is 64 KiB.

Scratch must stay within the size of the input's text."""

import base64
import random
import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, need_program


def show(control):
    need_program("zstd")
    folder, dice, size = Path(ROOT), random.Random(1), 0
    names = [f"{number}.zst" for number in range(20)]
    for name in names:
        text = b"".join(sorted(base64.encodebytes(dice.randbytes(57 * 130_000)).splitlines(True)))
        size += len(text)
        packer = ["zstd", "-q", "-1", f"--zstd=wlog={16 if control else 23}", "-o", str(folder / name)]
        subprocess.run(packer, input=text, check=True)
    (folder / "scratch").mkdir()
    script = (
        f"mount -t tmpfs -o size={size * 110 // 100} scratch scratch || "
        'exit 99; exec "$0" sort -m -S 64M -T scratch "$@" > /dev/null'
    )
    done = subprocess.run(
        ["unshare", "-m", "sh", "-c", script, BINARY, *names], cwd=folder, capture_output=True, text=True
    )
    if done.returncode not in (0, 2):
        raise RuntimeError(done.stderr)
    return done.returncode != 0, f"exit {done.returncode} on {size >> 20} MiB of text; {done.stderr.strip()}"

"""`sort -m -S 64M` on eight files packed with a 64 MiB window. The control's window is 1 MiB."""

import os
import shutil
import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, need_program


def show(control):
    folder = Path(ROOT)
    need_program("zstd")
    pad = b"x" * 200
    with open(folder / "keys", "wb") as file:
        file.writelines(b"%08d%s\n" % (n, pad) for n in range(400_000))
    subprocess.run(
        ["zstd", "-q", "-1", f"--zstd=wlog={20 if control else 26}", folder / "keys", "-o", folder / "0.zst"],
        check=True,
    )
    for number in range(1, 8):
        shutil.copy(folder / "0.zst", folder / f"{number}.zst")
    process = subprocess.Popen(
        [BINARY, "sort", "-m", "-S", "64M", "-T", folder, *folder.glob("*.zst")], stdout=subprocess.DEVNULL
    )
    _, status, usage = os.wait4(process.pid, 0)
    peak = usage.ru_maxrss // 1024
    return peak > 64 + 64, f"status {status}, peak {peak} MiB, where -S plus one window is at most 128"

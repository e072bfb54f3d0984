"""`sort -S 24M --files0-from` on 100,000 small files. The control has the same keys in 100 files."""

import os
import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import need_program

KEYS = 100_000


def show(control):
    need_program("time")
    folder = Path("archive/indexes/2027-01").absolute()
    folder.mkdir(parents=True)
    each = 1000 if control else 1
    with open("names", "wb") as names:
        for first in range(0, KEYS, each):
            path = folder / f"CRAWL-20270101-{first:06}.cdx"
            path.write_text("".join(f"{key}\n" for key in range(first, first + each)))
            names.write(os.fsencode(path) + b"\0")

    def peak_mib(*program):
        words = ["time", "-f%M", *program, "-S24M", "--parallel=2", "--files0-from=names", "-o", "out"]
        return int(subprocess.run(words, capture_output=True, check=True).stderr) // 1024

    ours = peak_mib(BINARY, "sort")
    return ours > 24, f"with -S 24M it takes {ours} MiB; GNU sort takes {peak_mib('sort')}"

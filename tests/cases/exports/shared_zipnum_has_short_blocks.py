"""9,000 lines of 1 KB are exported as ZipNum by nodes of 64 MiB. A block has 3,000 lines unless they reach
32 MiB, so there must be three. In the control, the client writes the export."""

import os
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster


def show(control):
    os.mkdir("out")
    c = LocalCluster(3, memory="64M", outputs=[ROOT + "/out"])
    c.must("submit", "t", stdin=b"".join(b"org,a)/%06d 2020 %s\n" % (n, b"x" * 1000) for n in range(9000)))
    c.must("export", "t", "out/t", "--format", "zipnum", "--parts", 1, *([] if control else ["--shared"]))
    blocks = len(Path("out/t/cluster.idx").read_bytes().splitlines())
    return blocks != 3, f"{blocks} blocks"

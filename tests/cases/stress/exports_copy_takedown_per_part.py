"""A table has a takedown near the size limit, and is exported by the nodes in three formats at once. No node
may exceed --memory. In the control, the takedown has ten keys."""

import os
import random

from cases.rig.basics import ROOT
from cases.rig.inputs import url_file, write
from cases.rig.local import LocalCluster


def show(control):
    os.mkdir("out")
    c = LocalCluster(3, memory="2G", threads=21, outputs=[ROOT + "/out"])
    c.must("submit", "t", url_file("keys", "200M"), "--mirror", "before-commit")
    dice = random.Random(1)
    keys = [b"com,%s\n" % dice.randbytes(250).hex().encode() for _ in range(10 if control else 60_000)]
    c.must("takedown", "add", "t", "--keys", write("listed", keys))
    formats = ("gzip", "zstd", "zipnum")
    commands = [["export", "t", f"out/{f}", "--shared", "--format", f, "--parts=60"] for f in formats]
    errors, _ = c.at_once(commands)
    assert not errors, errors
    peaks = c.peaks()
    return max(peaks.values()) > 2048, f"peaks in MiB: {peaks}"

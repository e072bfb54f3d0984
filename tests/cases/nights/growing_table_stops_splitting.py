"""Each night adds a file of 11 MB whose keys start with its date, as a log's paths do, and runs the same
`submit`. "A range that grows past 2.5 times the mean is split", and here each range is one part. In the
control, the last night is sorted from scratch."""

import os

from cases.copies._keys import keys
from cases.rig.inputs import write
from cases.rig.local import LocalCluster

NIGHTS = 30


def show(control):
    c = LocalCluster(3, memory="256M")
    for night in range(1, NIGHTS + 1):
        write(f"in/{night:02}", [keys(night, 160_000, b"2027-01-%02d/" % night)])
        anew = ["--from-scratch"] if control and night == NIGHTS else []
        c.must("submit", "t", "--shared", os.path.abspath("in") + "/*", *anew)
    sizes = [part["bytes"] for part in c.json("ls", "t", "--json")["parts"]]
    ratio = max(sizes) * len(sizes) / sum(sizes)
    saw = f"the largest of {len(sizes)} ranges has {ratio:.1f} times the mean"
    return ratio > 6, f"{saw}, or {max(sizes) / sum(sizes):.0%} of the table"

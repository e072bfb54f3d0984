"""A node that holds parts of six tables is drained over thin links. One line is posted to a seventh, of
which that node holds nothing, and must be taken.

In the control the same bytes are drained, but as one table."""

import time

from cases.appends._posts import append, lines
from cases.rig.basics import ROOT
from cases.rig.inputs import generate
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, memory="256M")
    for number in range(6):
        generate(f"in/{number}", "binary", "--bytes", "40M", "--seed", number + 1)
    for at, files in enumerate("*" if control else "012345"):
        c.must("submit", f"other{at}", "--shared", f"{ROOT}/in/{files}", "--mirror", "before-commit")
    c.must("append", "live", stdin=lines(100))
    leader, (holders,) = c.leader_number(), c.holders("live")
    drained = min({"n0", "n1", "n2", "n3"} - {*holders, f"n{leader}"})
    c.slow_links("3mbit")
    c.spawn("cluster", "drain", drained)
    time.sleep(6)
    status, text, seconds = append(c, "live", b"post\n", node=leader)
    return status != 200, f"the post got {status} after {seconds} s: {text[:160]}"

"""A machine is lost, and thin links make the repair take minutes. A crawler posts 500 captures of one site.
They all fall into a range that has both of its copies, so the post must not wait for the repair.

In the control no machine is lost."""

import os

from cases.appends._posts import append
from cases.rig.basics import ROOT, need_luck, until
from cases.rig.inputs import generate
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, memory="256M")
    generate("in/a", "binary", "--bytes", "250M")
    c.must("submit", "live", "--shared", ROOT + "/in/a", "--mirror", "before-commit")
    os.unlink("in/a")
    leader = c.leader_number()
    gone = 2 if leader == 3 else 3
    safe = [number for number, nodes in enumerate(c.holders("live")) if f"n{gone}" not in nodes]
    need_luck(safe, "a range that keeps both copies")
    keys = c.must("cat", "live", "--part", safe[0]).split(b"\n")
    site = keys[len(keys) // 2][:12]
    pages = [site + b"/%06d 20260101000000 text/html 200\n" % page for page in range(500)]
    c.slow_links("4mbit")
    if not control:
        c.kill(gone)
        until(lambda: c.table("live")["at_risk"], "the repair")
    status, text, seconds = append(c, "live", b"".join(pages), node=leader)
    return status != 200, f"the post got {status} after {seconds} s: {text}"

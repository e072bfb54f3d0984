"""A machine is lost that held parts of six large tables and of a small one, and thin links make the repair
slow. A line is posted to a range of the small table that has both copies. It may wait for that table's
repair, which takes a few seconds, but must be taken. In the control there are no other tables.
Variant: `touches`, where the line falls into a range that has lost a copy."""

import time

from cases.appends._posts import append, lines
from cases.rig.basics import ROOT, need_luck, until
from cases.rig.inputs import generate
from cases.rig.machines import MachineCluster


def show(control, touches=False):
    c = MachineCluster(4, memory="256M")
    for number in range(0 if control else 6):
        generate(f"in/{number}", "binary", "--bytes", "40M", "--seed", number + 1)
        c.must("submit", f"archive{number}", "--shared", f"{ROOT}/in/{number}", "--mirror", "before-commit")
    c.must("submit", "live", "--mirror", "before-commit", stdin=lines(20_000))
    leader, holders = c.leader_number(), c.holders("live")
    lost = next(node for node in holders[0] if node != f"n{leader}")
    numbers = [number for number, nodes in enumerate(holders) if (lost in nodes) == touches]
    need_luck(numbers, "a range that keeps both copies")
    part = c.must("cat", "live", "--part", numbers[0]).splitlines(True)
    line = part[len(part) // 2].replace(b"crawl0", b"crawl9")
    c.slow_links("3mbit")
    c.kill(int(lost[1:]))
    until(lambda: control or c.table("archive0")["at_risk"], "the repair")
    time.sleep(2)
    status, text, seconds = append(c, "live", line, node=leader)
    return status != 200, f"the post got {status} after {seconds} s: {text[:160]}"

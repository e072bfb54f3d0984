"""A node's disk stalls for 10 s, with no transfers under way. Forty clients each make a look-up of 200 KB in
that time. All must be answered. In the control, the disk does not stall."""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cases.rig.inputs import captures
from cases.rig.machines import MachineCluster

LOOKUP = "/v1/tables/t/keys?prefix=org,example)/page/55"


def show(control):
    c = MachineCluster(3, memory="64M", own_disks=True)
    c.must("submit", "t", "--mirror", "before-commit", stdin=captures(200_000))
    node = (c.leader_number() + 1) % 3
    status, wanted, _ = c.ask(node, LOOKUP)
    assert status == 200 and len(wanted) > 100_000

    def look_up(number):
        time.sleep(number * 0.2)
        began = time.monotonic()
        status, body, _ = c.ask(node, LOOKUP)
        return "whole" if body == wanted else f"{status} {body[:120]!r}", time.monotonic() - began

    if not control:
        c.freeze(node)
        threading.Timer(10, c.thaw).start()
    with ThreadPoolExecutor(40) as pool:
        answers = list(pool.map(look_up, range(40)))
    counts = Counter(answer for answer, _ in answers)
    return counts["whole"] != 40, f"{dict(counts)}; the slowest took {max(s for _, s in answers):.1f} s"

"""Nine hosts are listed rack by rack, and the last rack falls silent. Once the cluster has settled, 200
look-ups a second go to n5, the last host of another rack. In the control they go to n4, beside it.

Each must be answered within two seconds. Variant: `refusing`, where only the rack's nodes end."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster_fixture import Hosts

from cases.rig.basics import ROOT, until
from cases.rig.hosts import HostCluster


class Racks(HostCluster):
    def __init__(self):
        Hosts.__init__(self, ROOT, 9, racks="aaabbbccc", memory="256M")
        self.start(*range(9))
        self.ready()


def show(control, refusing=False):
    c = Racks()
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"a\nb\n")
    node = 4 if control else 5

    def look_up():
        began = time.monotonic()
        status, body, _ = c.ask(node, "/v1/tables/t/keys?prefix=a", timeout=45)
        return status, body[:120], time.monotonic() - began

    assert look_up()[0] == 200
    for machine in 6, 7, 8:
        c.kill(machine) if refusing else c.pause(machine)
    until(lambda: [one["state"] for one in c.status().get("nodes", [])] == ["up"] * 6 + ["down"] * 3)
    until(lambda: look_up()[0] == 200, "a single look-up")
    with ThreadPoolExecutor(1000) as pool:
        asked = []
        for _ in range(2000):
            asked.append(pool.submit(look_up))
            time.sleep(0.005)
    answers = [one.result() for one in asked]
    seconds = sorted(one[2] for one in answers)
    bad = sum(status != 200 or took > 2 for status, _, took in answers)
    return bad > 200, (
        f"{bad} of 2000 look-ups on n{node} fail or take over 2 s; median {seconds[1000]:.3f} s, "
        f"longest {seconds[-1]:.1f} s; {Counter(one[:2] for one in answers)}"
    )

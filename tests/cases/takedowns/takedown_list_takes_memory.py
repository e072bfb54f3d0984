"""A list of 1,100 long URL prefixes is replaced 100 times, by adding a takedown and lifting the last. Then a
reader with the read-only token lists the takedowns, once. No node may exceed --memory. In the control, the
list is replaced 5 times."""

import json

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin=b"a\nb\n")
    body = json.dumps({"prefixes": [f"org,example)/{'folder/' * 28}{n}/" for n in range(1100)]})
    for night in range(1, 6 if control else 101):
        if c.ask(0, "/v1/tables/t/takedowns", "POST", body)[0] != 201:
            break
        if night > 1:
            c.must("takedown", "lift", "t", night - 1)
    node = c.follower()
    before = c.peak_mib(node)
    status, listed, _ = c.ask(node, "/v1/tables/t/takedowns")
    peak = c.peak_mib(node)
    return peak > 64, f"status {status}, {len(listed)} bytes; peak from {before:.0f} to {peak:.0f} MiB"

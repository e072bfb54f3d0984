"""Distinct keys share a prefix of 400 KB, which is over 1/224 of `--memory`. They must be spread over several
ranges. In the control the prefix is short."""

import random

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(4, memory="64M")
    dice = random.Random(1)
    prefix = b"x" * (400 if control else 400_000)
    keys = b"".join(prefix + dice.randbytes(50_000).hex().encode() + b"\n" for _ in range(100))
    c.must("submit", "t", "--mirror", "never", stdin=keys)
    owners = {node for holders in c.holders("t") for node in holders}
    return len(owners) == 1, f"the keys are on {sorted(owners)}"

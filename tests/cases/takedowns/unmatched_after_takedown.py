"""A night that reuses files removes keys that a takedown had dropped the night before. It must count them
as matched, as --from-scratch does. The control has no takedown."""

import random

from cases.rig.basics import ROOT
from cases.rig.inputs import write_keys
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(4, memory="256M", inputs=[ROOT], timeout=240)
    dice = random.Random(1)
    keys = [
        b"com,host%02d)/articles/some-long-title-%d" % (dice.randrange(50), dice.randrange(10**12))
        for _ in range(80_000)
    ]
    write_keys(ROOT + "/in/a", keys)
    write_keys(ROOT + "/list", [key for key in keys if key.startswith(b"com,host07)")][:100])
    nightly = ("submit", "t", "--shared", ROOT + "/in/*")
    cluster.commit(*nightly)
    if not control:
        cluster.must("takedown", "add", "t", "--prefix", "com,host07)")
    cluster.commit(*nightly)
    later = cluster.commit(*nightly, "--remove", ROOT + "/list")["listed"]
    anew = cluster.commit(*nightly, "--remove", ROOT + "/list", "--from-scratch")["listed"]
    wrong = later["unmatched"] > anew["unmatched"] and later["exact"]
    return wrong, f"the later night reports {later}, and --from-scratch {anew}"

"""100 nodes of 64M hold a spread table whose keys share 280,000 bytes. One node is killed, and the others
rebuild its ranges. The control has keys of the same length that differ at their start, so its splitters
are short."""

import gzip
import os
import random
import signal
import time

from cases.rig.basics import ROOT
from cases.rig.inputs import write
from cases.rig.local import LocalCluster

NODES, LIMIT_MIB, STEM_BYTES = 100, 64, 280_000


def show(control):
    rng = random.Random(1)
    stem = b"a" * STEM_BYTES
    cluster = LocalCluster(NODES, f"{LIMIT_MIB}M", inputs=[ROOT], timeout=240)
    for node in range(NODES):
        with open(write(f"in/n{node}/keys", []), "wb") as out:
            for _ in range(8):
                number = b"%08d" % rng.randrange(10**8)
                out.write(gzip.compress((number + stem if control else stem + number) + b"\n", 1) * 12)
    cluster.must("submit", "t", "--local", ROOT + "/in/{node}/keys", "--mirror", "never")
    before = max(map(cluster.peak_mib, range(NODES)))
    owners = [int(part["nodes"][0][1:]) for part in cluster.json("ls", "t", "--json")["parts"]]
    leader = cluster.leader_number()
    victim = max((node for node in owners[1:-1] if node != leader), key=owners.count)
    os.kill(cluster.pid(victim), signal.SIGKILL)
    deadline = time.time() + 120
    while any(f"n{victim}" in part["nodes"] or not part["nodes"] for part in parts(cluster)):
        if time.time() > deadline:
            raise RuntimeError("the lost ranges were not rebuilt")
        time.sleep(2)
    time.sleep(3)
    peaks = sorted(map(cluster.peak_mib, range(NODES)))
    over = sum(peak > LIMIT_MIB for peak in peaks)
    return over > 0, (
        f"highest peak {before:.0f} MiB after the job and {peaks[-1]:.0f} "
        f"MiB after the rebuild; {over} nodes passed --memory {LIMIT_MIB}M"
    )


def parts(cluster):
    time.sleep(8)
    return cluster.json("ls", "t", "--json")["parts"]

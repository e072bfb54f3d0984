"""A `cat` with the old secrets is paused in mid-read, after a rotation. A holder is frozen with its clocks,
and drained, while that rotation is finished. Then both resume. In the control, its clocks run on.

`rotate --finish` returns once the old secrets are refused everywhere, so that node must send no more keys."""

import base64
import json
import random
import signal
import subprocess
import time

from cases.reads._frozen import FreezingCluster
from cases.rig.basics import shell
from cases.rig.hosts import HostCluster
from cases.rig.machines import nft

HOLDER = 3  # it has no etcd member


class Cluster(FreezingCluster):
    file_of = HostCluster.file_of
    install = HostCluster.install


def sent_bytes():
    listed = json.loads(shell(f"ip netns exec m{HOLDER} nft -j list counter inet t sent"))
    return listed["nftables"][-1]["counter"]["bytes"]


def show(control, misses_all=False):
    c = Cluster(4)
    dice = random.Random(1)
    keys = [base64.b64encode(dice.randbytes(600)) for _ in range(100_000)]
    c.must("submit", "t", "--shared", c.write("keys", keys), "--mirror", "before-commit")
    old = c.client("old")
    if not misses_all:
        c.must("cluster", "rotate")
    c.slow_links("20mbit")
    reader = subprocess.Popen(c.argv("cat", "t", at=old), stdout=subprocess.DEVNULL)
    time.sleep(1.5)
    reader.send_signal(signal.SIGSTOP)
    time.sleep(2)
    with c.frozen_machine(HOLDER, with_clocks=not control):
        c.must("cluster", "drain", f"n{HOLDER}")
        if misses_all:
            c.must("cluster", "rotate")
        c.must("cluster", "rotate", "--finish")
        nft(f"m{HOLDER}", "add counter inet t sent")
        nft(f"m{HOLDER}", "add chain inet t o { type filter hook output priority 0; }")
        nft(f"m{HOLDER}", "add rule inet t o ip daddr 10.55.0.1 counter name sent")
        reader.send_signal(signal.SIGCONT)
        time.sleep(1)
        before = sent_bytes()
    time.sleep(3)
    sent = sent_bytes() - before
    return sent > 300_000, f"it then sent {sent} bytes to that reader"

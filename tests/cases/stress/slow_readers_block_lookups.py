"""Twelve `cat` readers on one far host with a link of 2 Mbit/s read a table of ordinary keys from three
nodes. A client on a fast link looks up 200 KB of keys over HTTP, prints the table, and runs a job. In the
control, the far host does not read.

Look-ups (up to 4 MiB) never wait for transfers or slow clients."""

import base64
import random
import subprocess
import time

from cases.rig.basics import say, shell
from cases.rig.machines import MachineCluster, plug_in


def show(control):
    dice = random.Random(1)
    c = MachineCluster(3, memory="256M")
    path = c.write("keys", [b"%06d " % n + base64.b64encode(dice.randbytes(150)) for n in range(120_000)])
    c.must("submit", "t", "--shared", path, "--mirror", "before-commit")
    # Or a new port might change the bridge's address.
    shell("ip link set hub address $(ip -br link show hub | awk '{print $3}')")
    plug_in("far", "portfar", "10.55.0.200")
    shell("tc qdisc replace dev portfar root tbf rate 2mbit burst 16k limit 200k")
    for n in range(0 if control else 12):
        words = c.argv("cat", "t", "--from", f"{9000 * n:06}")
        subprocess.Popen(["ip", "netns", "exec", "far", *words], stdout=subprocess.DEVNULL)
    time.sleep(10)
    waits = []
    for number in range(0, 120, 30):
        began = time.time()
        status = c.ask(0, f"/v1/tables/t/keys?prefix={number:03}", timeout=8)[0]
        waits.append((round(time.time() - began, 1), status))
    for words in (("cat", "t"), ("submit", "u", "--shared", path)):
        began = time.time()
        say(f"{words[0]} exits {c.attempt(*words, timeout=15)[0]} after {time.time() - began:.1f} s")
    return max(waits)[0] > 3, f"look-ups took (seconds, status): {waits}"

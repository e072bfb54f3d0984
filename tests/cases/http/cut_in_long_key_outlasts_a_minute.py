"""A client behind a thin link is cut off in the middle of a key of 800 KB. It must exit 1 about 60 s later at
most. In the control, the link turns fast, and it must succeed."""

import base64
import json
import random
import subprocess
import time

from cases.rig.basics import shell, until
from cases.rig.machines import MachineCluster, nft, plug_in


def sent_bytes():
    return json.loads(subprocess.check_output("tc -s -j qdisc show dev portfar".split()))[0]["bytes"]


def show(control):
    c = MachineCluster(3)
    keys = [base64.b64encode(random.Random(1).randbytes(600_000))]
    c.must("submit", "t", "--shared", c.write("keys", keys), "--mirror", "before-commit")
    # Or a new port might change the bridge's address.
    shell("ip link set hub address $(ip -br link show hub | awk '{print $3}')")
    plug_in("far", "portfar", "10.55.0.200")
    shell("tc qdisc replace dev portfar root tbf rate 100kbit burst 16k limit 50k")
    words = ["ip", "netns", "exec", "far", *c.argv("cat", "t")]
    reader = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    until(lambda: sent_bytes() > 500_000, "the middle of the key", 120)
    if control:
        shell("tc qdisc del dev portfar root")
    else:
        nft("far", "add rule inet t i drop")
    began = time.time()
    said = reader.communicate(timeout=200)[1]
    took = time.time() - began
    seen = f"cat exits {reader.returncode} after {took:.0f} s: {said[-200:]!r}"
    return reader.returncode != (0 if control else 1) or took > 75, seen

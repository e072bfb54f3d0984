"""A client behind a link of 200 kbit/s prints a table with one key of 800 KB. Bytes keep coming, so it must
succeed. In the control, the same bytes are 100 keys. Variant `thinner`: the key takes over a minute."""

import base64
import random
import subprocess
import time

from cases.rig.basics import shell
from cases.rig.machines import MachineCluster, plug_in


def show(control, thinner=False):
    dice, count = random.Random(1), 100 if control else 1
    keys = sorted(base64.b64encode(dice.randbytes(600_000 // count)) for _ in range(count))
    c = MachineCluster(3)
    c.must("submit", "t", "--shared", c.write("keys", keys), "--mirror", "before-commit")
    # Or a new port might change the bridge's address.
    shell("ip link set hub address $(ip -br link show hub | awk '{print $3}')")
    plug_in("far", "portfar", "10.55.0.200")
    shell(f"tc qdisc replace dev portfar root tbf rate {100 if thinner else 200}kbit burst 16k limit 50k")
    began = time.time()
    words = ["ip", "netns", "exec", "far", *c.argv("cat", "t")]
    done = subprocess.run(words, capture_output=True, timeout=300)
    seen = f"cat exits {done.returncode} after {time.time() - began:.0f} s: {done.stderr[-200:]!r}"
    return (done.returncode, done.stdout.splitlines()) != (0, keys), seen

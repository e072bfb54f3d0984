"""A client behind a link of 80 kbit/s prints a table with one key of 1 MB. Bytes have kept coming for 65 s
when a firewall resets its connections for up to 25 s. A read gives up only after "no answer for 60 s", so it
must succeed. The link is quick afterwards, to save time. In the control, there are no resets."""

import base64
import random
import subprocess
import time

from cases.rig.basics import shell, wait
from cases.rig.machines import MachineCluster, nft, plug_in


def show(control):
    keys = [base64.b64encode(random.Random(1).randbytes(780_000))]
    c = MachineCluster(3)
    c.must("submit", "t", "--shared", c.write("keys", keys), "--mirror", "before-commit")
    # Or a new port might change the bridge's address.
    shell("ip link set hub address $(ip -br link show hub | awk '{print $3}')")
    plug_in("far", "portfar", "10.55.0.200")
    shell("tc qdisc replace dev portfar root tbf rate 80kbit burst 16k limit 20k")
    began = time.time()
    words = ["ip", "netns", "exec", "far", *c.argv("cat", "t")]
    reader = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    time.sleep(65)
    assert reader.poll() is None, reader.communicate()[1]
    if not control:
        nft("far", "add rule inet t i meta l4proto tcp reject with tcp reset")
    shell("tc qdisc del dev portfar root")
    wait(lambda: reader.poll() is not None, 0 if control else 25)
    nft("far", "flush chain inet t i")
    out, said = reader.communicate(timeout=100)
    seen = f"cat exits {reader.returncode} after {time.time() - began:.0f} s: {said[-200:]!r}"
    return (reader.returncode, out.splitlines()) != (0, keys), seen

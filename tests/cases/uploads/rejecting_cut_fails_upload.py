"""The host that runs `submit --patience 10m` is cut off for 40 s by a firewall that rejects with resets, as a
proxy or tunnel that is down does too. No other job waits. A cut that ends within the patience must cost only
time. In the control, the firewall drops the packets."""

import subprocess
import time

from cases.rig.basics import shell, until
from cases.rig.machines import MachineCluster


def show(control, job_waits=False):
    c = MachineCluster(3)
    words = c.argv("submit", "t", "--patience", "10m")
    client = subprocess.Popen(words, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    until(lambda: c.json("job", "list", "--json")["jobs"], "the load")
    if job_waits:
        c.detach("submit", "t", "--shared", c.write("later", [b"later"]))
    verdict = "drop" if control else "reject with tcp reset"
    shell(
        "nft -f -",
        "add table inet t\nadd chain inet t i { type filter hook input priority 0; }\n"
        f"add rule inet t i ip saddr 10.55.0.0/24 meta l4proto tcp {verdict}\n",
    )
    time.sleep(20 if job_waits else 40)
    shell("nft flush chain inet t i")
    said = client.communicate(b"first\n", timeout=90)[1].decode().strip().splitlines()[-1]
    return client.returncode != 0, f"submit exits {client.returncode}: {said}"

"""An uploading client is cut off for 50 s by a firewall that drops packets, while another job waits for its
table. By then it has given its connections up, so the nodes' probes meet resets once the cut heals. That must
cost only time. In the control, there is no cut."""

import subprocess
import time

from cases.rig.basics import until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(3)
    client = c.spawn("submit", "t", "--patience", "10m", stdin=subprocess.PIPE)
    until(lambda: c.json("job", "list", "--json")["jobs"], "the load")
    c.detach("submit", "t", "--shared", c.write("later", [b"later"]))
    if not control:
        for machine in range(3):
            c.rule(machine, "ip saddr 10.55.0.1 drop")
        time.sleep(50)
        c.heal()
        time.sleep(25)
    said = client.communicate(b"first\n", timeout=90)[1].decode().strip().splitlines()[-1]
    return client.returncode != 0, f"submit exits {client.returncode}: {said}"

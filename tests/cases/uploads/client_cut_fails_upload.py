"""The host that runs `submit FILE --patience 10m`, or `load --local`, is cut off for 40 s while the input is
being stored. A cut that ends within the patience must cost only time. In the control, it lasts 15 s."""

import glob
import os
import time

from cases.rig.basics import ROOT, until
from cases.rig.machines import MachineCluster


def show(control, local=False):
    c = MachineCluster(4)
    files = [c.write(f"n{i}/keys", [os.urandom(24).hex().encode() for _ in range(200000)]) for i in range(4)]
    c.slow_links("8mbit")  # so that the input is still on its way when the cut comes
    words = ["load", "d", "--local", ROOT + "/in/{node}/keys"] if local else ["submit", "t", *files]
    client = c.spawn(*words, "--patience", "10m")
    until(lambda: c.json("job", "list", "--json")["jobs"], "the load")
    until(lambda: glob.glob(f"{c.data}/n*/data/*/chunk-*"), "a chunk")
    assert c.json("job", "list", "--json")["jobs"][0]["state"] == "loading"
    for machine in range(4):
        c.rule(machine, "ip saddr 10.55.0.1 drop")
    time.sleep(seconds := 15 if control else 40)
    c.heal()
    said = client.communicate(timeout=150)[1].decode().strip().splitlines()[-1]
    return client.returncode != 0, f"after a cut of {seconds} s, {words[0]} exits {client.returncode}: {said}"

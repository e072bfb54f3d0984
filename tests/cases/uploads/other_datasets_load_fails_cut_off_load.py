"""The host that runs `load one --patience 10m` is cut off for 40 s by a firewall that rejects with resets.
Meanwhile another host begins to load the dataset `two`, which waits for nothing. The first load must get
its patience. In the control, that host uploads to a table instead."""

import subprocess
import time

from cases.rig.basics import shell, until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(3)
    other_host = ["ip", "netns", "exec", "m1"]
    clients = []
    for words in (
        c.argv("load", "one", "--patience", "10m"),
        other_host + c.argv("submit" if control else "load", "two"),
    ):
        clients.append(subprocess.Popen(words, stdin=subprocess.PIPE, stderr=subprocess.PIPE))
        until(lambda: len(c.json("job", "list", "--json")["jobs"]) == len(clients), "the upload")
    shell(
        "nft -f -",
        "add table inet t\nadd chain inet t i { type filter hook input priority 0; }\n"
        "add rule inet t i ip saddr 10.55.0.0/24 meta l4proto tcp reject with tcp reset\n",
    )
    time.sleep(40)
    shell("nft flush chain inet t i")
    said = clients[0].communicate(b"first\n", timeout=90)[1].decode().strip().splitlines()[-1]
    return clients[0].returncode != 0, f"load exits {clients[0].returncode}: {said}"

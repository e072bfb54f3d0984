"""For 15 s a firewall rejects the traffic between an uploading client and one machine, the leader's. The
other keepers hear the client all the while, and a merge waits for the table. That must cost only time.

In the control the firewall drops those packets."""

import time

from cases.appends._posts import begin_upload, lines
from cases.rig.basics import shell, until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4)
    client = begin_upload(c, "submit", "t", start=lines(20_000))
    until(lambda: c.json("job", "list", "--json")["jobs"], "the upload")
    c.must("merge", "t", "--detach", stdin=b"later\n")
    verdict = "drop" if control else "reject with tcp reset"
    shell(
        "nft -f -",
        "add table inet t\nadd chain inet t i { type filter hook input priority 0; }\n"
        f"add rule inet t i ip saddr {c.host(c.leader_number())} meta l4proto tcp {verdict}\n",
    )
    time.sleep(15)
    shell("nft delete table inet t")
    said = client.communicate(b"last\n", timeout=90)[0].decode().strip()
    return client.returncode != 0, f"submit exits {client.returncode}: {said[-200:]}"

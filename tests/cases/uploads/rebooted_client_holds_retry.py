"""An uploading client's machine loses power, so nothing closes its connections, and is back 35 s later with
no memory of them. The night is submitted again, and must not wait for the dead client's patience. In the
control, the client is killed with the link up."""

import subprocess
import time

from cases.rig.basics import shell, until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(3)
    client = subprocess.Popen(c.argv("submit", "t"), stdin=subprocess.PIPE)
    until(lambda: c.json("job", "list", "--json")["jobs"], "the load")
    if not control:
        shell(
            "nft -f -",
            "add table inet t\n"
            "add chain inet t i { type filter hook input priority 0; }\n"
            "add chain inet t o { type filter hook output priority 0; }\n"
            "add rule inet t i ip saddr 10.55.0.0/24 meta l4proto tcp drop\n"
            "add rule inet t o ip daddr 10.55.0.0/24 meta l4proto tcp drop\n",
        )
        shell("echo 1 > /proc/sys/net/ipv4/tcp_orphan_retries")  # its kernel soon forgets them
    client.kill()
    client.wait()
    if not control:
        time.sleep(35)
        assert not subprocess.check_output(["ss", "-Htn", "state", "fin-wait-1"])
        shell("nft delete table inet t")
    status, _, said = c.attempt("submit", "t", stdin=b"key\n", timeout=70)
    return status != 0, f"the retry exits {status}: {said[-200:]}"

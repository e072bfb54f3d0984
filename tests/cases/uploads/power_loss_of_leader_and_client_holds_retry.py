"""The nightly client runs on the leader's machine, which loses power in mid-upload and is back 30 s later.
The night is submitted again, and must not wait for the dead client's patience. In the control, the same
processes are killed with the machine's link up."""

import subprocess
import time

from cases.rig.basics import shell, until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(3)
    leader = c.leader_number()
    inside = ["ip", "netns", "exec", f"m{leader}"]
    client = subprocess.Popen([*inside, *c.argv("submit", "t")], stdin=subprocess.PIPE)
    until(lambda: c.json("job", "list", "--json")["jobs"], "the load")
    if not control:
        shell(f"ip link set port{leader} down")
    c.kill(leader)
    client.wait()
    time.sleep(30)
    shell(f"ip link set port{leader} up")
    c.start(leader)
    c.ready()
    status, _, said = c.attempt("submit", "t", stdin=b"key\n", timeout=70)
    return status != 0, f"the retry exits {status}: {said[-200:]}"

"""A client is killed in mid-upload. Over a minute later the leader's node is restarted gently, and then a
node that has some of the upload's chunks is drained. The drain must not wait for the dead client's patience.
In the control, the leader stays."""

import os
import subprocess
import time

from cases.rig.basics import say, until
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(4)
    client = c.spawn("submit", "t", stdin=subprocess.PIPE)

    def send_more():
        client.stdin.write(os.urandom(1 << 20).hex("\n", 40).encode())
        return c.files("n3", "chunk-*")

    until(send_more, "a chunk on n3")
    until(lambda: c.status()["nodes"][3]["files"], "the leader to know of it")
    client.kill()
    time.sleep(63)  # the keepers forget a client after 60 s
    if not control:
        c.restart_gently(c.leader())
    status, _, said = c.attempt("cluster", "drain", "n3", timeout=70)
    say([job["state"] for job in c.json("job", "list", "--json")["jobs"]])
    return status != 0, f"the drain exits {status}: {said[-200:]}"

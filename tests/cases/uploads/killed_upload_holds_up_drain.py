"""A client is killed in mid-upload, and a node that has some of its chunks is drained. The drain must not
wait for the client's patience. In the control, the upload is cancelled."""

import os
import subprocess

from cases.rig.basics import until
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
    if control:
        c.must("job", "cancel", c.json("job", "list", "--json")["jobs"][0]["job"])
    status, _, said = c.attempt("cluster", "drain", "n3", timeout=90)
    return status != 0, f"the drain exits {status}: {said[-200:]}"

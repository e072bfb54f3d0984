"""An uploading client is paused for well under its patience. Meanwhile the nodes are restarted gently, one at
a time, and one is drained. No job waits for its table. The pause must cost only time. In the control, no node
is drained."""

import os
import signal
import subprocess
import time

from cases.rig.basics import until, wait
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(4)
    client = c.spawn("submit", "t", "--patience", "10m", stdin=subprocess.PIPE, start_new_session=True)

    def send_more():
        client.stdin.write(os.urandom(1 << 20).hex("\n", 40).encode())
        return c.files("n3", "chunk-*")

    until(send_more, "a chunk on n3")
    client.send_signal(signal.SIGSTOP)
    began = time.time()
    leader = c.leader()
    for name in [*({"n0", "n1", "n2", "n3"} - {leader}), leader]:
        c.restart_gently(name)
    drain = None if control else c.spawn("cluster", "drain", "n3")
    wait(lambda: c.json("job", "list", "--json")["jobs"][0]["state"] != "loading", 45)
    client.send_signal(signal.SIGCONT)
    paused = time.time() - began
    said = client.communicate(timeout=90)[1].decode().strip().splitlines()[-1]
    if drain:
        drain.wait(60)
    return client.returncode != 0, f"after {paused:.0f} s paused, submit exits {client.returncode}: {said}"

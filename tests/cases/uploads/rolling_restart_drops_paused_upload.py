"""An uploading client is paused for well under its patience, and another job waits for its table. Meanwhile
the nodes are restarted gently, one at a time. The pause must cost only time. In the control, only the leader
is restarted."""

import signal
import subprocess
import time

from cases.rig.basics import ROOT, until, wait
from cases.rig.inputs import write_keys
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, inputs=[ROOT])
    client = c.spawn("submit", "t", "--patience", "10m", stdin=subprocess.PIPE, start_new_session=True)

    def states():
        return [job["state"] for job in c.json("job", "list", "--json")["jobs"]]

    until(states, "the load")
    c.detach("submit", "t", "--shared", write_keys(ROOT + "/later", [b"later"]))
    client.send_signal(signal.SIGSTOP)
    began = time.time()
    leader = c.leader()
    for name in [leader] if control else [*({"n0", "n1", "n2"} - {leader}), leader]:
        c.restart_gently(name)
    wait(lambda: states()[0] != "loading", 15)
    client.send_signal(signal.SIGCONT)
    paused = time.time() - began
    said = client.communicate(b"first\n", timeout=90)[1].decode().strip().splitlines()[-1]
    return client.returncode != 0, f"after {paused:.0f} s paused, submit exits {client.returncode}: {said}"

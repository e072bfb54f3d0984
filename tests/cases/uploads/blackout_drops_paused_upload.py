"""All nodes are killed while a client uploads, and it is paused before they are back. Another job then waits
for its table. The pause must cost only time. In the control, the client has been silent for 10 s by the time
of the blackout."""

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
    if control:
        client.send_signal(signal.SIGSTOP)
    time.sleep(10)
    c.kill("n0", "n1", "n2")
    client.send_signal(signal.SIGSTOP)
    c.start_all()
    c.detach("submit", "t", "--shared", write_keys(ROOT + "/later", [b"later"]))
    wait(lambda: states()[0] != "loading", 25)
    client.send_signal(signal.SIGCONT)
    said = client.communicate(b"first\n", timeout=90)[1].decode().strip().splitlines()[-1]
    return client.returncode != 0, f"submit exits {client.returncode}: {said}"

"""An uploading client is paused for 35 s, and then killed. Later all nodes are killed and started again. The
retry must not wait for the dead client's patience, although that was once known to be silent and connected.
In the control, the nodes stay."""

import signal
import subprocess
import time

from cases.rig.basics import until
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    client = c.spawn("submit", "t", stdin=subprocess.PIPE, start_new_session=True)
    until(lambda: c.json("job", "list", "--json")["jobs"], "the load")
    client.send_signal(signal.SIGSTOP)
    time.sleep(35)
    client.kill()
    if not control:
        time.sleep(25)
        c.kill("n0", "n1", "n2")
        c.start_all()
    status, _, said = c.attempt("submit", "t", stdin=b"key\n", timeout=60)
    return status != 0, f"the retry exits {status}: {said[-200:]}"

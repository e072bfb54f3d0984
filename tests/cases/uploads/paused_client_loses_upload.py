"""A client is paused for 40 s in mid-upload, while another job waits for its table. A pause within the
patience must cost only time, and the jobs commit in order. With `new_leader`, the leader is restarted
meanwhile. In the control, the client is not paused."""

import signal
import subprocess
import time

from cases.rig.basics import until
from cases.rig.local import LocalCluster


def show(control, new_leader=False):
    c = LocalCluster(3)
    client = subprocess.Popen(c.argv("submit", "t"), stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    until(lambda: c.json("job", "list", "--json")["jobs"], "the load")
    if not control:
        client.send_signal(signal.SIGSTOP)
    if new_leader:
        c.restart_gently(c.leader())
    later = c.must("submit", "t", "--detach", stdin=b"later\n").decode().strip()
    time.sleep(20 if new_leader else 40)
    client.send_signal(signal.SIGCONT)
    said = client.communicate(b"first\n", timeout=90)[1].decode()
    c.must("job", "wait", later)
    c.require_table("t", b"later\n")
    return client.returncode != 0, f"submit exits {client.returncode}: {said[-200:]}"

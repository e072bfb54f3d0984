"""All nodes see one folder. One is down while the leader is restarted during a --local job. In the control,
the leader stays."""

import os
import signal
import time

from cluster_fixture import is_gone

from cases.rig.basics import ROOT, until
from cases.rig.inputs import sorted_text, url_text, write
from cases.rig.local import LocalCluster


def stop(pid):
    os.kill(pid, signal.SIGTERM)
    until(lambda: is_gone(pid), "the node to stop")


def submit_with_one_down(c, pattern, down, restart_leader):
    """Returns the exit status and the last message."""
    leader = c.pid(c.leader(other_than=down))
    stop(c.pid(down))
    client = c.spawn_for_text("submit", "t", "--local", pattern)
    time.sleep(6)
    if restart_leader:
        stop(leader)
    c.start_all()
    said = client.communicate(timeout=200)[0]
    return client.returncode, said.splitlines()[-1][:250]


def show(control):
    write(ROOT + "/data/f", [text := url_text("a", 1000)])
    c = LocalCluster(5, memory="256M", inputs=[ROOT + "/data"])
    down = "n4" if c.leader() != "n4" else "n3"
    status, said = submit_with_one_down(c, ROOT + "/data/*", down, restart_leader=not control)
    if status != 0:
        return True, said
    got = c.must("cat", "t")
    return got != sorted_text(text), f"committed {len(got.splitlines())} of 1000 keys"

"""A client is killed in mid-upload, just after the leader. Its retry must not wait for the first one's
patience. In the control, the leader stays."""

import subprocess

from cases.rig.basics import until
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    client = c.spawn("submit", "t", stdin=subprocess.PIPE)
    until(lambda: c.json("job", "list", "--json")["jobs"], "the load")
    if not control:
        c.kill(c.leader())
    client.kill()
    status, _, said = c.attempt("submit", "t", stdin=b"key\n", timeout=60)
    return status != 0, f"the retry exits {status}: {said[-200:]}"

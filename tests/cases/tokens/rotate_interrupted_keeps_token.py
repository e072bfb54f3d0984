"""`cluster rotate` gets Ctrl-C, is run again, and its advice is followed."""

import time

from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    c = HostCluster(4)
    c.put("index", url_lines("a", 1000))
    old = {name: open(f"{c.admin}/secrets/{name}").read().strip() for name in ("token", "read-only-token")}
    if not control:
        c.attempt("cluster", "rotate", program=c.interrupted(8), show=True)
    c.attempt("cluster", "rotate", show=True)
    if c.attempt("cluster", "rotate", "--finish", show=True)[0] != 0:
        return False, "--finish did not claim success"
    time.sleep(5)
    valid = [
        name
        for name, token in old.items()
        if c.request(0, "GET", "/v1/tables", token=token, timeout=40)[0] != 401
    ]
    return bool(valid), f"--finish exited 0, and these old tokens still work: {valid}"

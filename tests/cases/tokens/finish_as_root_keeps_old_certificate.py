"""Nodes run under their own account. The operator runs rotate --finish with sudo on one host."""

import time

from cases.rig.hosts import ServiceCluster, etcd_serves
from cases.rig.inputs import url_lines


def show(control):
    c = ServiceCluster(4)
    c.put("index", url_lines("a", 1000), "--mirror", "before-commit")
    old = c.client("before") + "/secrets"  # with the certificate that is to end
    c.must("cluster", "rotate", show=True)
    if c.on_host(0, "cluster", "rotate", "--finish", root=not control)[0] != 0:
        return False, "--finish refused"

    for _ in range(9):
        time.sleep(10)
        trusting = [
            member["machine"]
            for member in c.config()["etcd"]
            if etcd_serves(member["address"], c.etc(1) + "/secrets", old)
        ]
        if not trusting:
            break
    c.attempt("cluster", "status", at=c.etc(1), show=True)
    c.show_events(0, "etcd_", 1)
    c.stop(0)
    c.start(0)
    time.sleep(3)
    return bool(trusting) or not c.running(0), (
        f"--finish exits 0; members that serve the old certificate: "
        f"{trusting}; n0 {'restarts' if c.running(0) else 'cannot restart'}"
    )

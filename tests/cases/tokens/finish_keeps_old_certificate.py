"""The secrets are rotated while a drained machine, which still has an etcd member, is off."""

import time

from cases.rig.basics import say
from cases.rig.hosts import HostCluster, etcd_serves
from cases.rig.inputs import url_lines


def show(control):
    c = HostCluster(4)
    c.put("index", url_lines("a", 1000), "--mirror", "before-commit")
    old = c.client("before") + "/secrets"  # with the certificate that is to end
    if not control:
        c.stop(0, kill=True)
    c.attempt("cluster", "drain", "n0", show=True)
    c.must("cluster", "rotate", show=True)
    if c.attempt("cluster", "rotate", "--finish", show=True)[0] != 0:
        return False, "--finish refused"

    for _ in range(12):
        time.sleep(10)
        trusting = [
            member["machine"]
            for member in c.config()["etcd"]
            if etcd_serves(member["address"], c.admin + "/secrets", old)
        ]
        say("members that serve the old certificate:", trusting)
        if not trusting:
            return False, "etcd refuses the old certificate"
    return (
        True,
        f"120 s after --finish, the etcd members of {trusting} "
        f"still serve the catalogue to the old certificate",
    )

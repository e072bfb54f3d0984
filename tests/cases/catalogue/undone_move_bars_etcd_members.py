"""A cluster with two etcd members in one rack gets two hosts in a third. One is started, where another
program has just etcd's client port. It takes a member, cannot run it, and gives it back. In the control the
port is free. Then one machine is lost.

With one machine at fault, the cluster serves. This takes three minutes, since the node tries for two."""

import socket

from cases.membership.grown_cluster_stops_with_one_rack import RackCluster
from cases.rig.basics import until


def show(control):
    c = RackCluster("aab")
    c.put("index", [b"a\n"], "--mirror", "before-commit")
    for machine in 3, 4:
        c.must("cluster", "add", c.host(machine), "--rack", "c")
    taken = socket.socket()
    if not control:
        taken.bind((c.host(3), int(c.config()["nodes"][3]["address"].split(":")[1]) + 2))
    c.start(3)
    until(lambda: "is serving" in c.log(3), "n3", 200)
    c.must("cluster", "sync")
    c.ready(20, must=False)
    c.show_events(0, "etcd_not_started", 1)
    members = {member["machine"]: member["state"] for member in c.status()["etcd"]}
    c.kill(2)
    status, _, said = c.attempt("takedown", "add", "index", "--prefix", "none", timeout=45)
    return status != 0, f"etcd is {members}; without n2, a write exits {status}: {said[-200:]}"

"""A cluster with two etcd members in one rack gets two hosts in a third rack. One is started, where another
program has etcd's ports. Later the first machine is restarted, and then the third is lost. In the control the
ports are free.

With one machine at fault, the cluster serves."""

import socket

from cases.membership.grown_cluster_stops_with_one_rack import RackCluster
from cases.rig.basics import until


def show(control):
    c = RackCluster("aab")
    c.put("index", [b"a\n"], "--mirror", "before-commit")
    for machine in 3, 4:
        c.must("cluster", "add", c.host(machine), "--rack", "c")
    first = int(c.config()["nodes"][3]["address"].split(":")[1])
    taken = [] if control else [socket.socket() for _ in range(3)]
    for port, one in enumerate(taken, first + 2):
        one.bind((c.host(3), port))
    c.start(3)
    until(lambda: "is serving" in c.log(3), "n3", 150)
    c.show_events(3, "etcd_not_spread", 1)
    c.must("cluster", "sync")
    c.stop(0)
    c.start(0)
    c.ready(30, must=False)
    c.kill(2)
    # A write, since reads go on for a moment without etcd.
    status, _, said = c.attempt("takedown", "add", "index", "--prefix", "none", timeout=45)
    return status != 0, f"without n2 alone, a write exits {status}: {said[-200:]}"

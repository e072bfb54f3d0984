"""Two of four machines, with two of etcd's three members, fall silent for good, and the operator gives them
up. The manual says that the keepers fill a new etcd "within about a minute", and the command allows two. In
the control their processes are killed, so their ports refuse connections.

It depends on when the two members that are left look at each other, so it can miss."""

import time

from cases.rig.hosts import HostCluster
from cases.rig.machines import MachineCluster


class Machines(MachineCluster):
    """Each has its own copy of the cluster's folder."""

    file_of = HostCluster.file_of
    install = HostCluster.install


def show(control):
    c = Machines(4)
    c.put("first", [b"a\n"], "--mirror", "before-commit")
    c.stop(0)
    c.start(0)
    c.ready()
    c.put("second", [b"b\n"], "--mirror", "before-commit")
    c.ready()
    for machine in 1, 2:
        if control:
            c.stop(machine, kill=True)
        else:
            c.rule(machine, f"ip saddr {{ {c.host(0)}, {c.host(3)}, 10.55.0.1 }} drop")
    began = time.monotonic()
    status, _, said = c.attempt("cluster", "recover", "--without", "n1,n2", "--accept-loss", timeout=200)
    took = time.monotonic() - began
    fresh = sum(c.log(machine).count("etcd_abandoned") for machine in (0, 3))
    saw = f"recover exits {status} after {took:.0f} s, and members start over {fresh} times: {said[-150:]}"
    return status != 0 or (took > 120 and fresh > 1), saw

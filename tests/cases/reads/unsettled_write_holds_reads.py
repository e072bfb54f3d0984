"""On five machines, a takedown waits for the lease of a node that has just been paused. Meanwhile the leader
is killed, and etcd's members lose each other, so there is no election. In the control, the takedown has
ended.

With no leader a keeper opens tables, so `cat` should take a moment, as it does in the control."""

import signal
import time

from cases.rig.basics import until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(5)
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"a\nb\n")
    leader = c.leader_number()
    lessee = (leader + 1) % 5
    for _ in range(10):
        until(lambda: c.ask(lessee, "/v1/tables/t/keys?prefix=a")[0] == 200, "a look-up")
        time.sleep(0.1)
    c.signal(lessee, signal.SIGSTOP)
    takedown = c.spawn("takedown", "add", "t", "--prefix", "c")
    if control:
        takedown.wait()
    time.sleep(1)
    c.kill(leader)
    ports = ", ".join({member["peer_address"].rpartition(":")[2] for member in c.config()["etcd"]})
    for machine in range(5):
        c.rule(machine, f"tcp dport {{ {ports} }} drop")
    c.signal(lessee, signal.SIGCONT)
    began = time.monotonic()
    status, out, said = c.attempt("cat", "t", timeout=40)
    took = time.monotonic() - began
    assert status != 0 or out == b"a\nb\n"
    return status != 0 or took > 4, f"cat exits {status} after {took:.1f} s: {said}"

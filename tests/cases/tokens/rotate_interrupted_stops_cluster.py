"""`cluster rotate` gets Ctrl-C, and is run again."""

import time

from cases.rig.basics import say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = HostCluster(4)
    keys = url_lines("a", 1000)
    c.put("index", keys)
    if not control:
        c.attempt("cluster", "rotate", program=c.interrupted(5), show=True)
    c.attempt("cluster", "rotate", show=True)
    c.attempt("cluster", "rotate", "--finish", show=True)
    time.sleep(30)
    c.attempt("cluster", "status", show=True)
    c.attempt("ls", show=True)
    # The leader's old connections to etcd still work. Any new leader needs new ones.
    leader = c.leader_number()
    if leader is not None:
        say("restarting the leader, n%d" % leader)
        c.stop(leader)
        c.start(leader)
    end = time.time() + 100
    while time.time() < end:
        code, out, err = c.attempt("cat", "index")
        if (code, out) == (0, sorted_lines(keys)):
            return False, "the cluster serves after the rotation and a restart of one node"
        time.sleep(1)
    c.attempt("cluster", "status", show=True)
    return (
        True,
        f"rotate and --finish exited 0; after one restart, no read "
        f"for 100 s with all nodes running: {err.strip()[-170:]}",
    )

"""A cluster with two etcd members in one rack gets two hosts in a third rack. Only n3 has etcd installed,
which "hosts that run an etcd member" need. Both are started, with no further command. Later the machines are
restarted one at a time, and then one is lost. In the control n4 has etcd too.

With one machine at fault, reads succeed."""

import os

from cases.membership.grown_cluster_stops_with_one_rack import RackCluster
from cases.rig.basics import ROOT, say, until, wait
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = RackCluster("aab")
    keys = url_lines("k", 500)
    c.put("index", keys, "--mirror", "before-commit")
    for machine in 3, 4:
        c.must("cluster", "add", c.host(machine), "--rack", "c")
    os.mkdir("bare")
    bare = None if control else {"PATH": ROOT + "/bare"}
    c.start(4, env=bare)
    c.ready()
    c.start(3)

    def are_nodes_level():
        now = c.status()
        return now.get("leader") and all(
            node["state"] == "up" and node.get("caught_up", True) is not False for node in now["nodes"]
        )

    until(are_nodes_level, "all nodes")
    c.must("cluster", "sync")
    c.show_events(3, "etcd_not_spread", 1)
    for machine in range(4):
        c.stop(machine)
        c.start(machine)
        until(are_nodes_level, "all nodes")
        wait(lambda: c.status()["etcd"][machine % 3]["state"] == "up", 3)
    say("etcd:", [(one["machine"], one["state"]) for one in c.status()["etcd"]])
    c.kill(2)
    c.ready(15, must=False)
    status, out, said = c.attempt("cat", "index")
    return out != sorted_lines(keys), f"without n2 alone, cat exits {status}: {said[-250:]}"

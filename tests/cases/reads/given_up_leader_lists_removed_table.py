"""A firewall rejects all traffic between the operator's half of six machines and the other, which has the
leader and two of etcd's three members. The operator gives that half up at once, and removes a table. In the
control, the operator first waits for 15 s.

A client beside the old leader may get errors, but must not be shown the table after `rm` has returned."""

import threading
import time

from cases.rig.basics import need_luck
from cases.rig.hosts import HostCluster
from cases.rig.machines import MachineCluster


class Cluster(MachineCluster):
    file_of = HostCluster.file_of
    install = HostCluster.install


def show(control):
    c = Cluster(6)
    c.must("submit", "t", stdin=b"a\n")
    leader = c.leader_number()
    members = [int(one["machine"][1:]) for one in c.config()["etcd"]]
    lost = list(dict.fromkeys([leader, *members[:2], *range(6)]))[:3]
    need_luck(len(set(lost) & set(members)) >= 2, "too few members are beside the leader")
    left = [machine for machine in range(6) if machine not in lost]
    listed, ended = [], threading.Event()

    def keep_listing():
        while not ended.wait(0.1):
            began = time.monotonic()
            if c.attempt("ls", "t", at=c.etc(leader), program=c.node_program(leader), timeout=3)[0] == 0:
                listed.append(began)

    lister = threading.Thread(target=keep_listing, daemon=True)
    lister.start()
    time.sleep(1)
    for side, strangers in (lost, ["10.55.0.1", *map(c.host, left)]), (left, list(map(c.host, lost))):
        for machine in side:
            senders = f"ip saddr {{ {', '.join(strangers)} }}"
            c.rule(machine, f"{senders} tcp flags & rst == 0 reject with tcp reset")
    cut = time.monotonic()
    time.sleep(15 if control else 0)
    c.must("cluster", "recover", "--without", ",".join(f"n{one}" for one in lost), "--accept-loss")
    c.must("rm", "t")
    removed = time.monotonic()
    time.sleep(2)
    ended.set()
    lister.join()
    removed, last = removed - cut, listed[-1] - cut
    return last > removed, f"`rm` returned {removed:.1f} s after the cut; it was last listed at {last:.1f} s"

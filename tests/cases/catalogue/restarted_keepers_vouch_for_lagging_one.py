"""One keeper of six is down during a takedown. Four others are then restarted in turn, except in the
control. The leader dies, etcd is out of reach so that none follows it, and the first keeper returns.

No `cat` may give the key."""

import time

from cases.rig.basics import shell
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(6)
    c.must("submit", "index", "--mirror", "before-commit", stdin=b"a\nb\n")
    leader = c.leader_number()
    members = [int(member["machine"][1:]) for member in c.config()["etcd"]]
    lagging = next(machine for machine in range(6) if machine not in [leader, *members])
    c.stop(lagging, kill=True)
    c.must("takedown", "add", "index", "--prefix", "a")
    for machine in set() if control else set(range(6)) - {leader, lagging}:
        c.stop(machine)
        c.start(machine)
        c.ready()
    rules = "add table ip t\nadd chain ip t i { type filter hook input priority 0; }\n"
    shell("nft -f -", rules + "add rule ip t i tcp dport 7402 reject with tcp reset\n")
    c.stop(leader, kill=True)
    c.start(lagging)
    time.sleep(2)
    c.status()  # which makes it load its records
    reads = [c.attempt("cat", "index", timeout=5)[1] for _ in range(40)]
    assert b"b\n" in reads, "no keeper stood in"
    stale = sum(b"a" in keys for keys in reads)
    return stale > 0, f"`cat` gave the key {stale} times of {len(reads)}"

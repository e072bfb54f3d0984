"""A job commits and is mirrored with no fault. Its report is read, the leader is restarted by SIGTERM, and
the report is read again. The kernel's count of TCP payload between the nodes says which is right. In the
control, a follower is restarted. `rm`: the version is dropped first."""

import json
import signal
import time

from cases.rig.basics import shell
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def start_counting(c):
    for i in range(c.size):
        for port in ("sport", "dport"):
            for flags in ("== 0", "!= 0"):
                c.rule(i, f"iif eth0 ip saddr != 10.55.0.1 tcp {port} 7400 tcp flags & syn {flags} counter")


def payload(c):
    """A packet has 52 bytes of headers. Those that open a connection have no payload."""
    total = 0
    for i in range(c.size):
        rules = [
            one["rule"]
            for one in json.loads(shell(f"ip netns exec m{i} nft -j list chain inet t i"))["nftables"]
            if "rule" in one
        ]
        total += sum(
            rule["expr"][-1]["counter"]["bytes"] - 52 * rule["expr"][-1]["counter"]["packets"]
            for rule in rules[::2]
        )
    return total, time.time()


def of_job(done):
    return done["total_bytes"] - done["etcd_bytes"] - done["bytes"]["upkeep"]


def show(control, rm=False):
    c = MachineCluster(4)
    path = c.write("keys", url_keys("20M", 1))
    c.must("submit", "warm", "--shared", path, "--mirror", "before-commit")
    start_counting(c)
    time.sleep(6)
    idle = payload(c)
    time.sleep(10)
    before = payload(c)
    job = c.detach("submit", "t", "--shared", path)
    c.must("job", "wait", job, "--mirrored")
    if rm:
        c.must("submit", "t", "--keep", 1, stdin=b"a\n")
    time.sleep(max(5, before[1] + 10 - time.time()))
    after = payload(c)
    upkeep = (before[0] - idle[0]) * (after[1] - before[1]) / (before[1] - idle[1])
    kernel, first, leader = round(after[0] - before[0] - upkeep), c.report(job), c.leader_number()
    victim = (leader + control) % 4
    signal_all([c.processes[victim].pid], signal.SIGTERM)
    c.processes[victim].wait()
    c.start(victim)
    time.sleep(3)
    c.ready()
    second = c.report(job)
    print("before", first["bytes"], first["etcd_bytes"], "\nafter ", second["bytes"], second["etcd_bytes"])
    return of_job(second) < of_job(first) and not second["unknown"], (
        f"the kernel counted {kernel} bytes beyond idle traffic (about {upkeep:.0f}); the report "
        f"said {of_job(first)}, and then {of_job(second)} "
        f"({of_job(second) - of_job(first):+}), with unknown {second['unknown']}"
    )

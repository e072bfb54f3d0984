"""After connections are reset, a report counts bytes that never left their machine."""

import time

from cases.rig.inputs import random_keys
from cases.rig.machines import MachineCluster
from cases.rig.wire import BridgeWire


def show(control):
    c = MachineCluster(4)
    wire = BridgeWire()
    path, wanted = random_keys("24M")
    c.slow_links("16mbit")
    victim = 3 if c.leader_number() != 3 else 2
    time.sleep(2)
    before = wire.left()
    job = c.detach("submit", "index", "--shared", path, "--mirror", "never")  # so that no copy moves later
    if not control:
        c.rule(
            victim,
            "iif eth0 ip saddr != 10.55.0.1 meta l4proto tcp numgen random mod 100 < 3 reject with tcp reset",
        )
    time.sleep(6)
    c.heal()
    c.must("job", "wait", job)
    time.sleep(2)
    told = c.report(job)
    time.sleep(1)
    carried = wire.left() - before  # a longer time than the job's, so with more heartbeats
    said = told["total_bytes"] - told["etcd_bytes"]
    c.require_table("index", wanted)
    print({name: told[name] for name in ("bytes", "repeated_bytes", "unknown", "crashed")})
    # The allowance is for traffic with etcd, which is another case.
    return (
        said > carried + 50_000,
        f"the report says {said:,}; at most {carried:,} left any machine ({said - carried:+,})",
    )

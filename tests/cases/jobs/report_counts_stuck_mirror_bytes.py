"""While a table is mirrored, the links from one follower to the two others are cut, and the mirror ends
without them. The report should count no more than ever left the machines. The control has no cut."""

import time

from cases.jobs.report_counts_bytes_stuck_at_cut import said_by
from cases.rig.basics import ROOT, say, until
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster
from cases.rig.wire import BridgeWire


def show(control):
    c = MachineCluster(4)
    wire = BridgeWire()
    for node in range(4):
        c.write(f"n{node}", url_keys("24M", node))
    leader = c.leader_number()
    victim, *others = (node for node in range(4) if node != leader)
    c.slow_links("16mbit")
    before = wire.left()
    job = c.detach("submit", "index", "--local", ROOT + "/in/{node}")
    c.must("job", "wait", job)
    time.sleep(0.3)
    for other in [] if control else others:
        c.rule(victim, f"ip saddr {c.host(other)} drop")
        c.rule(other, f"ip saddr {c.host(victim)} drop")
    until(lambda: c.report(job)["mirror_state"] == "done", "the mirror", 120)
    told = c.report(job)
    time.sleep(2)
    said, carried = said_by(told), wire.left() - before
    say({name: told[name] for name in ("bytes", "repeated_bytes", "unknown", "crashed")})
    return (
        said > carried + 5000,
        f"the report says {said:,}; at most {carried:,} left any machine ({said - carried:+,})",
    )

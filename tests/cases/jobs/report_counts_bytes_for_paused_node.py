"""A follower with small socket buffers is paused in the middle of an exchange, so the others' bytes for it
wait in their own sockets. The job fails at its patience, and the node is then killed. The report should count
no more than ever left the machines. In the control, its buffers take all. Variant: `cancels`."""

import os
import signal
import time

from cases.jobs.report_counts_bytes_stuck_at_cut import said_by
from cases.rig.basics import ROOT, say, shell, until
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster
from cases.rig.wire import BridgeWire


def show(control, cancels=False):
    c = MachineCluster(4)
    wire = BridgeWire()
    for node in range(4):
        c.write(f"n{node}", url_keys("12M", node))
    victim = (c.leader_number() + 1) % 4
    buffer = 4 << 20 if control else 4096
    shell(f"ip netns exec m{victim} sh -c 'echo 4096 {buffer} {buffer} > /proc/sys/net/ipv4/tcp_rmem'")
    c.slow_links("16mbit")
    before = wire.left()
    job = c.detach("submit", "index", "--local", ROOT + "/in/{node}", "--patience", "3s")
    until(lambda: wire.left() - before > 1_500_000)
    for pid in c.pids(victim):
        os.kill(pid, signal.SIGSTOP)
    if cancels:
        c.must("job", "cancel", job)
    state = c.follow(job, 90)[0].get("state")
    told = c.report(job)
    c.kill(victim)
    time.sleep(0.5)
    said, carried = said_by(told), wire.left() - before
    say({name: told[name] for name in ("bytes", "repeated_bytes", "unknown", "crashed")})
    return (
        said > carried + 5000,
        f"{state}: the report says {said:,}; at most {carried:,} left any machine ({said - carried:+,})",
    )

"""The links from one follower to the two others are cut in the middle of an exchange, and the job ends by way
of the leader. TCP then gives up the cut connections, with what was queued on them. The report should count no
more than ever left the machines. The control has no cut."""

import socket
import time

from cases.rig.basics import say, shell, until
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster
from cases.rig.wire import BridgeWire


def said_by(report):
    return report["total_bytes"] - report["etcd_bytes"]


def show(control, cancels=False):
    c = MachineCluster(4)
    wire = BridgeWire()
    path = c.write("keys", url_keys("48M", 1))
    leader = c.leader_number()
    one, *others = followers = [node for node in range(4) if node != leader]

    def between_followers():
        """No heartbeats flow there."""
        address = socket.inet_aton(c.host(leader))
        with wire.lock:
            return sum(stream.sent for flow, stream in wire.streams.items() if address not in flow)

    def queued():
        lines = "".join(
            shell(f"ip netns exec m{node} ss -Htn '( sport 7400 or dport 7400 ) and dst {c.host(peer)}'")
            for node in followers
            for peer in followers
        )
        return sum(int(line.split()[2]) for line in lines.splitlines() if line.startswith("ESTAB"))

    c.slow_links("16mbit")
    before = wire.left()
    job = c.detach("submit", "index", "--shared", path, "--mirror", "never")
    until(lambda: wire.left() - before > 1_500_000)
    for other in [] if control else others:
        c.rule(one, f"ip saddr {c.host(other)} drop")
        c.rule(other, f"ip saddr {c.host(one)} drop")
    c.must("job", "cancel" if cancels else "wait", job)
    first = c.report(job)
    time.sleep(1)
    carried, at_end = wire.left() - before, between_followers()
    say(f"the job has ended; {queued():,} bytes wait on connections between followers")
    until(lambda: queued() < 1000, "the cut connections to be given up")
    c.heal()
    time.sleep(3)
    carried += between_followers() - at_end  # whatever left after all
    told = c.report(job)
    said = min(said_by(first), said_by(told))
    say({name: told[name] for name in ("bytes", "repeated_bytes", "unknown", "crashed")})
    return (
        said > carried + 5000,
        f"the report says {said:,}; at most {carried:,} left any machine ({said - carried:+,})",
    )

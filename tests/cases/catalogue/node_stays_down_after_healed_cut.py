"""A follower of six resets every packet from the other nodes for 15 s, which sends its own connections into
TCP's backoff. Once that has been over for twice the silence limit, the leader must have it back. In the
control, no firewall."""

import time

from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(6)
    c.ready()
    victim = 5 if c.leader_number() != 5 else 4
    time.sleep(2)
    if not control:
        c.rule(victim, "iif eth0 ip saddr != 10.55.0.1 meta l4proto tcp reject with tcp reset")
    time.sleep(15)
    c.heal()
    time.sleep(8)
    state = c.status()["nodes"][victim]["state"]
    return state != "up", f"8 s after the cut, n{victim} is {state}"

"""One follower of four drops all calls to its node port, while its own calls get through. Then a 12 MB job
is timed. In the control, that follower is cut off in both directions, a worse fault."""

import time

from sorted_keys import as_lines

from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4)
    keys = url_keys("12M", 1)
    path = c.write("keys", keys)
    began = time.time()
    c.must("submit", "sound", "--shared", path, "--mirror", "never")
    usual = time.time() - began
    victim = 3 if c.leader_number() != 3 else 2
    c.rule(victim, "iif eth0 drop" if control else "iif eth0 tcp dport 7400 drop")
    status, took = c.follow(c.detach("submit", "t", "--shared", path), 120)
    c.heal()
    if status.get("state") == "committed":
        c.require_table("t", as_lines(sorted(keys)))
    return status.get(
        "state"
    ) != "committed" or took > 25, f"{status.get('state')} after {took:.0f} s; {usual:.1f} s with no fault"

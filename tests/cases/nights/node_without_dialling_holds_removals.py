"""A follower of four twice or more loses its outgoing connections, and can open none, as by a firewall.
Each time, 8 MB are uploaded with a `--remove` list, which takes about a second on a sound network."""

import subprocess
import time

from cluster_fixture import BINARY

from cases.rig.basics import say, shell
from cases.rig.machines import MachineCluster

LIMIT = 25


def show(control):
    c = MachineCluster(4)
    keys = subprocess.check_output([BINARY, "gen", "urls", "--bytes", "8M"]).split(b"\n")[:-1]
    words = [c.write("keys", keys), "--remove", c.write("list", keys[:3000])]
    times: list[int] = []
    while len(times) < 6 and max(times, default=0) <= LIMIT:
        victim = (c.leader_number() + 1) % 4
        if not control:
            c.rule(victim, "iif eth0 tcp flags & (syn|ack) == syn|ack drop")
            shell(f"ip netns exec m{victim} ss -K dport = 7400", check=False)
        began = time.time()
        c.must("submit", f"t{len(times)}", *words)
        times.append(round(time.time() - began))
        c.heal()
        c.ready()
        time.sleep(3)
    say(*(line for m in range(4) for line in c.log(m).splitlines() if "task_failed" in line))
    return max(times) > LIMIT, f"the jobs took {times} s"

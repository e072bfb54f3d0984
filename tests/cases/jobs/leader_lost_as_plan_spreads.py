"""The leader is paused for good just as a job's exchange begins, while the other nodes fetch the plan.

One machine is at fault and another leads within seconds, so the job must go on. In the control, the leader is
paused a little later, when the nodes have the plan.
"""

import signal
import time

from sorted_keys import as_lines

from cases.rig.basics import shell, until
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def show(control):
    c = MachineCluster(5, memory="1G")
    keys = url_keys("120M", 1)
    path = c.write("keys", keys)
    leader = c.leader_number()
    c.slow_links("20mbit")
    shell(f"tc -n m{leader} qdisc replace dev eth0 root tbf rate 1500kbit burst 16k limit 100k")
    job = c.detach("submit", "t", "--shared", path, "--patience", "5s")

    def exchanges():
        status = c.json("job", "status", job, "--json")
        return status["phase"] == "exchanging" and (status["done"] > 0 or not control)

    until(exchanges, "the exchange")
    signal_all([c.processes[leader].pid], signal.SIGSTOP)
    time.sleep(6)
    status, took = c.follow(job, 70)
    signal_all([c.processes[leader].pid], signal.SIGCONT)
    c.slow_links("1gbit")
    if status["state"] == "committed":
        c.require_table("t", as_lines(sorted(keys)))
    seen = f"{status['state']} after {took + 6:.0f} s, at {status['done']} of {status['total']} bytes"
    is_bad = took > 45 or status["state"] != "committed"
    return is_bad, f"with the leader paused, the job is {seen}, waiting for {status['waiting_for']!r}"

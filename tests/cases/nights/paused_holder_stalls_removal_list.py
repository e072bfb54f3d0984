"""One follower of five is paused just after a job with a `--remove` list was accepted.

A node that hangs may cost a `--remove` list seconds, and with one machine at fault jobs on shared input
succeed. Every chunk of the list has a second copy on a sound node. In the control the same node is paused at
the same moment, but the job has no list.
"""

import random
import signal
import time

from sorted_keys import as_lines

from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def show(control):
    c = MachineCluster(5)
    keys = url_keys("32M", 1)
    gone = set() if control else set(random.Random(1).sample(keys, 20000))
    options = ["--remove", c.write("gone", sorted(gone))] if gone else []
    path = c.write("keys", keys)
    victim = 2 if c.leader_number() != 2 else 1
    time.sleep(2)
    job = c.detach("submit", "t", "--shared", path, *options)
    signal_all([c.processes[victim].pid], signal.SIGSTOP)
    status, took = c.follow(job, 70)
    signal_all([c.processes[victim].pid], signal.SIGCONT)
    c.must("job", "wait", job)
    c.require_table("t", as_lines(sorted(key for key in keys if key not in gone)))
    seen = f"{status['state']} after {took:.0f} s, in phase {status['phase']!r}"
    return took > 25, f"with n{victim} paused, the job is {seen}, waiting for {status['waiting_for']!r}"

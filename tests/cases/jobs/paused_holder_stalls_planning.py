"""A follower of five is paused just after a `merge --remove` was accepted. It holds a chunk of the list,
which the holders of the base need for planning. In the control, none is paused."""

import glob
import random
import signal

from sorted_keys import as_lines

from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def show(control):
    c = MachineCluster(5)
    keys = url_keys("22M", 1)
    c.must("submit", "t", "--shared", c.write("keys", keys), "--mirror", "before-commit")
    gone = set(random.Random(1).sample(keys, 3000))
    new = [key + b"?2" for key in keys[::100]]
    leader = c.leader_number()
    job = c.detach("merge", "t", "--shared", c.write("new", new), "--remove", c.write("gone", sorted(gone)))
    followers = [i for i in range(4) if i != leader]
    victim = max(followers, key=lambda i: len(glob.glob(f"{c.disk(i)[0]}/data/*/chunk-*")))
    pids = [] if control else [c.processes[victim].pid]
    signal_all(pids, signal.SIGSTOP)
    status, took = c.follow(job, 70)
    signal_all(pids, signal.SIGCONT)
    c.must("job", "wait", job)
    c.require_table("t", as_lines(sorted([key for key in keys if key not in gone] + new)))
    return took > 40, f"with n{victim} paused, the job is {status['state']} after {took:.0f} s"

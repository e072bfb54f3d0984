"""A small upload is merged. It is one chunk, which the leader's node happens to sort, and that machine dies
before the commit, which slow links and an unmirrored base hold up. The chunk has a second copy, and the job
has used next to nothing of its bound, so it must go on within seconds.

In the control the leader dies likewise, but another node has sorted the chunk."""

import glob
import os
import time

from cases.rig.basics import until
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster

PATIENCE = 60


def show(control):
    c = MachineCluster(4)
    keys = url_keys("20M", 1)
    old, new = c.write("old", keys), url_keys("20K", 2)
    leader = c.leader_number()
    for _ in range(30):
        c.must("submit", "t", "--shared", old, "--mirror", "never", "--from-scratch")
        c.slow_links("1mbit")
        job = c.detach("merge", "t", c.write("new", new), "--patience", f"{PATIENCE}s")
        runs = until(lambda: glob.glob(f"{c.data}/n*/data/*{job.lstrip('0')}/run*"), "the sort")
        (sorter,) = {os.path.relpath(path, c.data).split("/")[0] for path in runs}
        if (sorter == f"n{leader}") != control:
            break
        c.slow_links("1gbit")
        c.must("job", "wait", job)
    until(lambda: c.json("job", "status", job, "--json")["phase"] == "exchanging", "the plan")
    c.kill(leader)
    began = time.time()
    c.slow_links("1gbit")

    c.follow(job, PATIENCE + 30)
    seconds = time.time() - began
    assert c.keys("t") == sorted(keys + new), "the table is wrong"
    report = c.report(job)
    return seconds > PATIENCE - 10, (
        f"the job {report['state']} {seconds:.0f} s after the kill, with a patience of {PATIENCE} s; "
        f"it sent {report['bytes']['sort']} sorting bytes of {report['sort_bound']}"
    )

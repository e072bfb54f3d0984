"""A takedown is lifted while a job that reuses files is open. The job's counts must be right."""

import subprocess

from cases.rig.basics import until
from cases.rig.machines import MachineCluster


def keys(host, count):
    return [b"org,%s)/page/%08d/index.html" % (host, i * 7919 % 10**8) for i in range(count)]


def show(control):
    c = MachineCluster(3)
    old = c.write("old", keys(b"stays", 60000) + keys(b"disputed", 5000) + keys(b"expired", 100))
    new = c.write("new", keys(b"new", 1000))
    remove = ["--remove", c.write("remove", keys(b"expired", 100))]
    c.must("submit", "t", stdin=b"x\n")
    c.must("takedown", "add", "t", "--prefix", "org,disputed)")
    c.must("submit", "t", old, *remove)

    # An open pipe holds the next job in the queue.
    ahead = c.spawn("merge", "t", stdin=subprocess.PIPE)
    loading = until(
        lambda: [j["job"] for j in c.json("job", "list", "--json")["jobs"] if j["state"] == "loading"]
    )[0]
    job = c.detach("submit", "t", old, new, *remove)
    if not control:
        c.must("takedown", "lift", "t", 1)
    c.must("job", "cancel", loading)
    ahead.communicate(b"")
    c.must("job", "wait", job)
    report = c.report(job)
    got = dict(
        input_keys=report["input_keys"],
        removed=report["dropped"]["removed"],
        unmatched=report["listed"]["unmatched"],
    )
    wanted = dict(input_keys=66100, removed=66100 - report["keys"], unmatched=0)
    return got != wanted, (
        f"the report says {got}, exact={report['listed']['exact']}, "
        f"files_reused={report['files_reused']}; true is {wanted}"
    )

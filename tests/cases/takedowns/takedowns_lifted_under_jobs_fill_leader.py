"""A list of keys within the limit is taken down, and lifted again while a job of that table is open.

That is done on several nights. No takedown is then in force, so jobs and new takedowns must be accepted. In
the control, each lift comes just after the job has ended.
"""

import os
import subprocess

from sorted_keys import as_lines

from cases.rig.basics import ROOT, until
from cases.rig.inputs import write_keys
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M", inputs=[ROOT])
    night = write_keys(ROOT + "/night", [b"a", b"b"])
    c.must("submit", "t", "--shared", night)
    for number in range(1, 13):
        listed = write_keys(ROOT + "/listed", [os.urandom(50).hex().encode() for _ in range(7000)])
        status, _, said = c.attempt("takedown", "add", "t", "--keys", listed)
        if status != 0:
            break
        # An upload that is still open keeps the night's job in the queue.
        upload = c.spawn("submit", "t", stdin=subprocess.PIPE)
        until(lambda: any(job["state"] == "loading" for job in c.json("job", "list", "--json")["jobs"]))
        status, job, said = c.attempt("submit", "t", "--shared", night, "--detach")
        if not control:
            c.must("takedown", "lift", "t", number)
        upload.communicate(as_lines([b"a"]))
        if status != 0:
            break
        c.must("job", "wait", job.decode().strip())
        c.must("takedown", "lift", "t", number)
    states = [one["state"] for one in c.json("takedown", "list", "t", "--json")["takedowns"]]
    assert set(states) == {"lifted"}, states
    if status == 0:
        return False, f"{len(states)} takedowns were added and lifted"
    c.must("rm", "t")
    c.kill(c.leader())
    c.start_all()
    again = c.attempt("submit", "other", "--shared", night)
    return True, (
        f"after {len(states)} lifted takedowns: {said[-300:]}. With no table left and a new leader, a "
        f"submit of two keys exits {again[0]}, and a takedown "
        f"{c.attempt('takedown', 'add', 't', '--keys', listed)[0]}"
    )

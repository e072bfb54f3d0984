"""The cluster is started, and one node comes up only when a job is queued already. It has not crashed. In
the control, it starts with the others."""

import subprocess
import time

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines, write


def show(control):
    c = HostCluster(4)
    c.stop(*range(4), kill=True)
    c.start(*range(4 if control else 3))
    c.ready()
    # An upload that is still open keeps the table's next job in the queue.
    ahead = subprocess.Popen(
        c.argv("submit", "index", "/dev/stdin"), stdin=subprocess.PIPE, stderr=subprocess.DEVNULL
    )
    assert ahead.stdin
    ahead.stdin.write(b"".join(url_lines("a", 50000)))
    ahead.stdin.flush()
    time.sleep(2)
    job = c.detach("submit", "index", "--shared", write(ROOT + "/in.txt", url_lines("b", 50000)))
    c.start(3)
    c.ready()
    assert c.json("job", "status", job, "--json")["state"] == "queued"
    ahead.communicate(timeout=60)
    c.must("job", "wait", job)
    report = c.report(job)
    named = {key: report[key] for key in ("crashed", "unknown")}
    return any(named.values()), f"no node restarted, and the report has {named}"

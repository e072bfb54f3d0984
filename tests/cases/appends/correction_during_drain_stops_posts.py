"""A node is drained over thin links, which takes minutes. Meanwhile one client posts a capture again with
another status, and then another posts a new capture. Both must be taken.

In the control the first post is of a new capture too. In the variant it is a `/delete`."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from cases.appends._posts import post
from cases.rig.basics import ROOT, until
from cases.rig.inputs import generate
from cases.rig.machines import MachineCluster


def capture(page, status=200):
    return f"org,a)/{page} 20260101000000 http://a.org/{page} text/html {status} ABC - - 9 0 a.gz\n".encode()


def show(control, deleted=False):
    c = MachineCluster(4, memory="256M")
    generate("in/a", "binary", "--bytes", "250M")
    c.must("submit", "live", "-u", "--shared", ROOT + "/in/a", "--mirror", "before-commit")
    os.unlink("in/a")
    leader = c.leader_number()
    assert post(c, "/outback/live", capture("a"), leader)[0] == 200
    c.slow_links("4mbit")
    gone = 2 if leader == 3 else 3
    c.spawn("cluster", "drain", f"n{gone}")
    until(lambda: c.table("live")["at_risk"], "the repair")
    before = post(c, "/outback/live", capture("b"), leader)
    assert before[0] == 200, before
    path, body = "/outback/live", capture("c") if control else capture("a", 404)
    if deleted and not control:
        path, body = "/outback/live/delete", capture("a")
    with ThreadPoolExecutor() as pool:
        first = pool.submit(post, c, path, body, leader, 75)
        time.sleep(8)
        other = post(c, "/outback/live", capture("d"), leader)
    jobs = [(job["state"], job.get("phase")) for job in c.json("job", "list", "--json")["jobs"]]
    return other[0] != 200 or first.result()[0] != 200, (
        f"before: {before}; the first client: {first.result()}; the other: {other}; jobs: {jobs}"
    )

"""A node is paused, with a post in its socket. The writer gives up after 2 s, hangs up, and repeats the post
at another node, with the same request id. The first node goes on when that id has been forgotten. The line
must be stored once. In the control it goes on at once. The nodes keep ids for 20 s, except in the variant
`unhurried`."""

import os
import signal
import time

from cases.rig.basics import wait
from cases.rig.local import LocalCluster

PATH = "/v1/tables/live/append?request_id=batch-1"


def show(control, unhurried=False, seconds=26):
    c = LocalCluster(4, env=None if unhurried else {"PREFIXSORT_HASTE": "30"})
    c.must("append", "live", stdin=b"first\n")
    paused, other = c.follower(), c.leader_number()
    os.kill(pid := c.pid(paused), signal.SIGSTOP)
    assert c.ask(paused, PATH, "POST", b"line\n", timeout=2)[0] == 0
    assert c.ask(other, PATH, "POST", b"line\n", timeout=90)[0] == 200
    time.sleep(0 if control else 650 if unhurried else seconds)
    os.kill(pid, signal.SIGCONT)
    is_doubled = wait(lambda: c.keys("live").count(b"line") > 1, 15)
    return bool(is_doubled), f"the table has {c.keys('live')}"

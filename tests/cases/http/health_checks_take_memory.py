"""While the leader is paused, 64 clients with no token ask a node of 64 MiB for /healthz. Each request is
within the limits, with 4,090 parameters and 480 fields. No node may exceed --memory. In the control, the
requests are plain."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.inputs import captures
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin=captures(1000))
    node, leader = c.follower(), c.pid(c.leader())
    count = 1 if control else 480
    query = b"" if control else b"a&" * 4090 + b"&alt_url=" + b"z" * 35_000
    fields = b"".join(b"x-long-header-name-%03d: 0123456789abcdefg\r\n" % n for n in range(count))
    request = b"GET /healthz?%s HTTP/1.1\r\n%s\r\n" % (query, fields)

    def ask(end):
        while time.monotonic() < end:
            with contextlib.suppress(OSError), c.dial(node) as link:
                link.sendall(request * 3)
                link.recv(12)

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(ask, [time.monotonic() + 5] * 64))
        os.kill(leader, signal.SIGSTOP)
        list(pool.map(ask, [time.monotonic() + 9] * 64))
    return c.peak_mib(node) > 64, f"the node's peak is {c.peak_mib(node):.0f} MiB"

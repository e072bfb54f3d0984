"""A CDX query with a filter scans a large site, and only its first line matches. The scan is slow, since the
node is often paused. That line is taken down while nothing of the answer has been sent, and the answer ends
over three seconds later. In the control the takedown comes first.

A read hears of a takedown within a second, and only "what was sent by then still arrives"."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.basics import need_luck
from cases.rig.local import LocalCluster

LINE = b'com,a)/%s 20270101000000 {"url": "http://a.com/%s", "status": "%d"}\n'


def show(control):
    c = LocalCluster(3, memory="512M")
    text = b"".join(LINE % (b"%07d" % number, b"%07d" % number, 200) for number in range(4_000_000))
    c.must("submit", "t", "--mirror", "before-commit", stdin=LINE % (b"-secret", b"-secret", 404) + text)
    take_down = "takedown", "add", "t", "--prefix", "com,a)/-secret"
    if control:
        c.must(*take_down)
    node = c.follower()
    pid, began = c.pid(node), c.cpu_seconds(node)
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(c.ask, node, "/v1/tables/t/cdx?url=a.com/*&filter=~url:.*secret.*", timeout=100)
        while c.cpu_seconds(node) < began + 0.7 and not answer.done():
            time.sleep(0.01)
        taken = pool.submit(lambda: (control or c.must(*take_down), time.monotonic())[1])
        while not answer.done() and (not taken.done() or time.monotonic() < taken.result() + 4):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.3)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.02)
        status, body, _ = answer.result()
        late = time.monotonic() - taken.result()
    need_luck(control or late > 3, "a scan that outlasts the takedown")
    return b"secret" in body, f"{late:.1f} s after the takedown it answers {status}: {body[:200]}"

"""A cluster remembers 300 jobs of other tables. Ten captures are then deleted through /outback, one at a
time. That must not send much more over the network than it did before those jobs. The control has none."""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster


def capture(n):
    return b"org,a)/%d 20260101000000 http://a.org/%d text/html 200 ABC - - 900 0 a.gz\n" % (n, n)


def sent_bytes():
    return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])


def show(control):
    c = LocalCluster(3, memory="256M")
    node = c.follower()
    assert c.ask(node, "/outback/t", "POST", b"".join(map(capture, range(21))))[0] == 200

    def bytes_to_delete(numbers):
        sizes = []
        for n in numbers:
            before = sent_bytes()
            answer = c.ask(node, "/outback/t/delete", "POST", capture(n), timeout=90)[1]
            assert answer == b"Deleted 1 records\n"
            sizes.append(sent_bytes() - before)
        return min(sizes)

    def submit_and_cancel(number):
        job = {"table": f"u{number}", "shared": os.path.join(ROOT, *["none" * 50] * 15, "*")}
        status, body, _ = c.ask(node, "/v1/jobs", "POST", json.dumps(job))
        assert status == 202, body
        assert c.ask(node, f"/v1/jobs/{json.loads(body)['job']}/cancel", "POST")[0] == 200

    young = bytes_to_delete(range(10))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(submit_and_cancel, range(0 if control else 300)))
    old = bytes_to_delete(range(10, 20))
    return old > young + (500 << 10), f"a delete sent {young} bytes, and later {old}"

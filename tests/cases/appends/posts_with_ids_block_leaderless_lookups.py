"""etcd stands still, so there is no leader. Ten crawlers post with request ids, give up after 2 s, and try
again. Meanwhile that node gets look-ups of another table. In the control the posts have no ids.

Reads go on without the leader or etcd."""

import collections
import threading
import time

from cases.rig.basics import until
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M")
    for table in ("cdx", "live"):
        c.must("submit", table, "--mirror", "before-commit", stdin=b"org,example)/ 20200101000000 {}\n")

    def crawl(number):
        query = "" if control else f"?request_id=crawler-{number}"
        while time.time() < end:
            c.ask(0, f"/v1/tables/live/append{query}", "POST", b"line %d\n" % number, timeout=2)
            time.sleep(0.2)

    c.pause("etcd-m0", "etcd-m1", "etcd-m2")
    until(lambda: c.ask(0, "/healthz")[0] == 503, "the leader to go")
    answers, longest, end = collections.Counter[object](), 0.0, time.time() + 25
    for number in range(10):
        threading.Thread(target=crawl, args=[number], daemon=True).start()
    while (began := time.time()) < end:
        status, body, _ = c.ask(0, "/v1/tables/cdx/cdx?url=example.org", timeout=10)
        answers[status if status == 200 else (status, body)] += 1
        longest = max(longest, time.time() - began)
        time.sleep(0.2)
    return set(answers) != {200}, f"look-ups got {dict(answers)}, in up to {longest:.1f} s"

"""One /delete names 12,000 captures, within its 1 MiB, while a crawler posts. Only one of them is stored, so
its merge is tiny, and its time goes to look-ups. No post may wait for those.
In the control, none is stored."""

import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.local import LocalCluster


def captures(pages, key="org,a)/{0}"):
    line = key + " 20260101000000 http://a.org/{0} text/html 200 ABC - - 900 0 {0}.gz\n"
    return "".join(map(line.format, pages)).encode()


def show(control):
    c = LocalCluster(3, memory="256M")
    c.must("submit", "t", "--mirror", "before-commit", stdin=captures(range(0, 400_000, 2)))
    body = captures([*range(1, 24_000, 2), 1 if control else 0], key="-")
    waits: list[float] = []
    with ThreadPoolExecutor() as pool:
        sent = time.monotonic()
        delete = pool.submit(c.ask, c.follower(), "/outback/t/delete", "POST", body, timeout=170)
        while not delete.done():
            began = time.monotonic()
            c.ask(0, "/outback/t", "POST", captures([f"new{len(waits)}"]), timeout=70)
            waits.append(time.monotonic() - began)
            time.sleep(0.2)
        took = time.monotonic() - sent
    assert delete.result()[0] == 200
    return max(waits) > max(3, took / 4), f"/delete took {took:.1f} s, and a post {max(waits):.1f} s"

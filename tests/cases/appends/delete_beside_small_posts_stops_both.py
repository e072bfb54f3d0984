"""Four crawlers post 100 lines at a time to a collection, and a client deletes one capture after another. In
the control it deletes from another collection.

No request may wait for long: nothing is large or slow, and there is no fault."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.local import LocalCluster

DELETES = 400


def capture(page):
    return f"org,a)/{page} 20260101000000 http://a.org/{page} text/html 200 ABC - - 900 0 a.gz\n".encode()


def show(control):
    c = LocalCluster(3, memory=None)
    for table in "t", "other":
        assert c.ask(0, f"/outback/{table}", "POST", b"".join(map(capture, range(DELETES))))[0] == 200
    stop = threading.Event()

    def crawl(crawler):
        for page in itertools.count():
            lines = b"".join(capture(f"{crawler}-{page}-{line}") for line in range(100))
            status = c.ask(crawler % 3, "/outback/t", "POST", lines, timeout=25)[0]
            if status != 200 or stop.is_set():
                return status

    path, end = f"/outback/{'other' if control else 't'}/delete", time.time() + 90
    with ThreadPoolExecutor() as pool:
        crawlers = [pool.submit(crawl, crawler) for crawler in range(4)]
        for page in range(DELETES):
            time.sleep(random.random() / 5)
            status = c.ask(page % 3, path, "POST", capture(page), timeout=30)[0]
            if status != 200 or time.time() > end:
                break
        stop.set()
    posts = [crawler.result() for crawler in crawlers]
    return (
        status != 200 and 200 not in posts,
        f"delete {page + 1} gets {status}, and the crawlers' last posts {posts}; 0 is no answer in 25 s",
    )

"""Ninety crawlers post 350 new captures at a time to one node's `/outback`, with a token that may write. In
the control it may only append. Nothing needs replacing, and there is no fault.

A post may be turned away while too many wait. But one that has been committed must get 200."""

import collections
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from cases.appends._posts import lines
from cases.rig.basics import until
from cases.rig.local import LocalCluster

CRAWLERS = 90


def show(control):
    c = LocalCluster(3, memory="192M")
    c.must("submit", "live", "-u", "--mirror", "before-commit", stdin=lines(600_000))
    right = "append" if control else "write"
    token = c.must("token", "create", "--allow", right, "--table", "live", "--name", "x").decode().strip()
    until(lambda: c.ask(0, "/outback/live", "POST", lines(1), token=token)[0] == 200, "the token")
    seeds, end = itertools.count(1), time.time() + 15

    def crawl(_):
        seen = []
        while time.time() < end:
            status, text, _ = c.ask(0, "/outback/live", "POST", lines(350, next(seeds)), token, timeout=90)
            seen.append("added, but 503" if b"were added" in text else str(status))
            time.sleep(0 if status == 200 else 1)
        return seen

    with ThreadPoolExecutor(CRAWLERS) as pool:
        answers = collections.Counter(itertools.chain(*pool.map(crawl, range(CRAWLERS))))
    return "added, but 503" in answers, f"the posts got {dict(answers)}"

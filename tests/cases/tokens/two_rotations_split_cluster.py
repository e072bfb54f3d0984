"""Two operators run cluster rotate at the same moment, each from their own copy of the folder."""

import shutil
import time

from cases.rig.basics import say
from cases.rig.client import token_in
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    for attempt in range(1, 3 if control else 9):
        c = HostCluster(4, name=f"c{attempt}")
        keys = url_lines("a", 1000)
        c.put("index", keys, "--mirror", "before-commit")
        second = c.client("second")
        shutil.copy(c.admin + ".ca-key.pem", second + ".ca-key.pem")
        results = c.in_turn(
            (c.admin, ("cluster", "rotate")), (second, ("cluster", "rotate")), gap=1 if control else 0
        )
        say(results)

        def hosts():
            return [(token_in(c.etc(i))[:4], c.config(c.etc(i))["revision"]) for i in range(4)]

        time.sleep(2)
        if len(set(hosts())) > 1:
            time.sleep(20)
            for folder in (c.admin, second):
                c.attempt("cluster", "sync", at=folder, show=True)
            time.sleep(10)
            say("each host's token and revision:", hosts())
            reads = [c.attempt("cat", "index", at=folder)[0] for folder in (c.admin, second)]
            if len({mark for mark, _ in hosts()}) > 1:
                return True, (
                    f"attempt {attempt}: the rotations exit {[code for code, _ in results]}; after a "
                    f"sync from each copy the hosts still have different tokens, and cat exits {reads}"
                )
        c.stop(*range(4), kill=True)
    return False, f"all hosts had one token in each of {attempt} attempts"

"""A client runs cluster sync just as the operator runs rotate --finish."""

import time

from cases.rig.basics import say
from cases.rig.client import token_in
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    c = HostCluster(4)
    c.put("index", url_lines("a", 1000), "--mirror", "before-commit")
    for attempt in range(1, 4 if control else 21):
        old = token_in(c.admin)
        c.must("cluster", "rotate")
        client = c.client(f"client{attempt}")
        results = c.in_turn(
            (client, ("cluster", "sync")),
            (c.admin, ("cluster", "rotate", "--finish")),
            gap=1 if control else 0.002 * (attempt % 3),
        )
        time.sleep(1)
        say(results, "the old token gets", c.http_statuses(old))
        if results[1][0] != 0:
            c.attempt("cluster", "sync")
            c.attempt("cluster", "rotate", "--finish")
        elif 200 in c.http_statuses(old).values():
            time.sleep(30)
            c.attempt("cluster", "rotate", "--finish", show=True)
            open_nodes = [name for name, status in c.http_statuses(old).items() if status == 200]
            if open_nodes:
                return (
                    True,
                    f"attempt {attempt}: sync exits {results[0][0]} and --finish "
                    f"0, but 30 s later the old token still works on {open_nodes}",
                )
    return False, f"the old token ended in each of {attempt} rotations"

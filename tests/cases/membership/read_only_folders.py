"""Each host's copy of the cluster's folder is read-only from the start. The secrets are rotated, a host is
added, and all restart. In the control the folders can be written.

A node keeps what it must remember in its data folder."""

from cases.tokens.ended_token_on_returning_host import make_read_only
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3, start=False)
    for machine in range(0 if control else 3):
        make_read_only(c.etc(machine))
    c.start(0, 1, 2)
    c.ready()
    c.put("index", [b"a\n"], "--mirror", "before-commit")
    old = c.token
    for words in ["rotate"], ["rotate", "--finish"], ["add", c.host(3)]:
        status, _, said = c.attempt("cluster", *words, show=True)
        if status != 0:
            return True, f"{words} exits {status}: {said}"
    c.stop(0, 1, 2, kill=True)
    c.start(0, 1, 2, 3)
    c.ready()
    answers = [set(c.http_statuses(token).values()) for token in (old, c.token)]
    return answers != [{401}, {200}] or c.must("cat", "index") != b"a\n", f"the two tokens get {answers}"

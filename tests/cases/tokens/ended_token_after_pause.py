"""n3 is paused, and is drained as `rotate --finish` advises. The rotation is finished, and n3 wakes. In the
control it is asked 15 s later. With `sync`, a copy of the folder from before the rotation asks for secrets.

`--finish` ends the old tokens."""

import collections
import signal
import time

from cases.rig.client import token_in
from cases.rig.hosts import HostCluster


def count_answers(c, token, seconds, gap):
    """Of n3, to reads with this token."""
    seen, end = collections.Counter[object](), time.time() + seconds
    while time.time() < end:
        seen[c.ask(3, "/v1/tables/index/keys", token=token, timeout=5)[0]] += 1
        time.sleep(gap)
    return dict(seen)


def show(control, sync=False):
    c = HostCluster(4)
    c.put("index", [b"a\n"], "--mirror", "before-commit")
    old, laptop = c.token, c.client("laptop")
    c.must("cluster", "rotate")
    c.signal(3, signal.SIGSTOP)
    time.sleep(6)
    c.must("cluster", "drain", "n3")
    c.must("cluster", "rotate", "--finish")
    assert {c.ask(node, "/v1/tables", token=old)[0] for node in range(3)} == {401}
    time.sleep(3)
    c.signal(3, signal.SIGCONT)
    if control:
        time.sleep(15)
    if sync:
        status = c.attempt("cluster", "sync", at=laptop, show=True)[0]
        return token_in(laptop) == c.token, f"the old copy's sync exits {status}"
    seen = count_answers(c, old, 10, 0.005)
    return 200 in seen, f"the ended token gets {seen} from n3"

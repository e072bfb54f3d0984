"""n3 is down, and is drained as `rotate --finish` advises. The rotation is finished, and n3 returns with a
read-only copy of the cluster's folder. With `full`, that folder's disk is full. With `window` it is sound. So
it is in the control, which asks only after 10 s.

`--finish` ends the old tokens."""

import time

from cases.tokens.ended_token_after_pause import count_answers
from cases.rig.basics import shell
from cases.rig.client import token_in
from cases.rig.disks import fill_up
from cases.rig.hosts import HostCluster


def finish_without_n3():
    """Returns the cluster, the ended token, and a copy of the folder that has it."""
    c = HostCluster(4)
    c.put("index", [b"a\n"], "--mirror", "before-commit")
    old, laptop = c.token, c.client("laptop")
    c.must("cluster", "rotate")
    c.stop(3, kill=True)
    c.must("cluster", "drain", "n3")
    c.must("cluster", "rotate", "--finish")
    assert set(c.http_statuses(old).values()) == {401}
    return c, old, laptop


def make_read_only(folder):
    shell(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")


def show(control, full=False, window=False):
    c, old, laptop = finish_without_n3()
    etc = c.etc(3)
    if full and not control:
        shell(f"cp -a {etc} {etc}.b && mount -t tmpfs -o size=1m,mode=700 none {etc}")
        shell(f"cp -a {etc}.b/. {etc}")
        fill_up(etc)
    elif not control and not window:
        make_read_only(etc)
    c.start(3)
    if control:
        time.sleep(10)
    seen = count_answers(c, old, 2 if control else 12 if window else 25, 0.002 if window else 0.5)
    status = c.attempt("cluster", "sync", at=laptop, show=True)[0]
    removed = c.ask(3, "/v1/tables/index", "DELETE", token=old)[0]
    return 200 in seen or c.tables() != ["index"] or token_in(laptop) == c.token, (
        f"the ended token gets {seen} from n3, and its DELETE {removed}; the old copy's sync exits {status}"
    )

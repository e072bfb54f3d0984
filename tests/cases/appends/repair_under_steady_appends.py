"""A machine with part of a table is drained over thin links, so that one copy outlasts several appends. A
writer posts to all ranges all the while. Posts must be taken during the drain, and that must end. In the
variant the machine is killed, the posts go to one range, and the table must get its second copies back, with
no post confirmed before that. The control posts to another table."""

import itertools
import threading

from cases.appends._posts import append
from cases.rig.basics import ROOT, wait
from cases.rig.inputs import generate
from cases.rig.machines import MachineCluster


def show(control, killed=False):
    c = MachineCluster(4, memory="256M")
    generate("in/a", "binary", "--bytes", "60M")
    c.must("submit", "live", "--shared", ROOT + "/in/a", "--mirror", "before-commit")
    before = c.table("live")["keys"]
    c.slow_links("5mbit")
    leader = c.leader_number()
    gone = 2 if leader == 3 else 3
    starts = b"p" if killed else bytes(range(0, 256, 4))
    statuses, beside, done = [], [], threading.Event()

    def post():
        for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            lines = b"".join(b"%c%d\n" % (start, number) for start in starts)
            had_begun = c.table("live")["at_risk"]
            statuses.append(append(c, "other" if control else "live", lines, node=leader)[0])
            beside.append(bool(had_begun and c.table("live")["at_risk"]))

    writer = threading.Thread(target=post, daemon=True)
    writer.start()
    if killed:
        c.kill(gone)
    drain = None if killed else c.spawn("cluster", "drain", f"n{gone}")

    def is_over():
        has_left = all(len(two) == 2 and f"n{gone}" not in two for two in c.holders("live"))
        return has_left and (drain is None or drain.poll() == 0)

    has_ended = wait(is_over, 180, 1)
    done.set()
    writer.join()
    added = c.table("live")["keys"] - before
    is_right = set(statuses) == {200} and added == (0 if control else len(statuses) * len(starts))
    return not (has_ended and is_right and any(beside) == (control or not killed)), (
        f"ended: {has_ended}, beside {sum(beside)} posts; {len(statuses)} got {set(statuses)}, adding {added}"
    )

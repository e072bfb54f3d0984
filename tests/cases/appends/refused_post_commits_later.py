"""An `/outback` post to a table with repeated lines waits in the leader's memory, behind a merge's upload,
when the leader is paused. The next leader refuses it with 409, and no word that it may yet take effect. The
user runs the `merge -u` that the refusal asks for, and does not post again. The old leader then goes on.
In the control the leader is not paused."""

import contextlib
import time

from cases.appends._late import CAPTURE, OTHER, paused, send
from cases.appends._posts import begin_upload
from cases.rig.basics import until
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(4)
    slow, sound = c.leader_number(), c.follower()
    c.must("submit", "t", stdin=OTHER + OTHER)
    merge = begin_upload(c, "merge", "t", start=b"")
    until(lambda: b"loading" in c.must("job", "list"), "the merge's upload")
    connection = c.connect(sound)
    send(c, connection, "/outback/t", CAPTURE)
    until(lambda: b"waiting" in c.must("job", "list"), "the post's group")
    with contextlib.nullcontext() if control else paused(c, slow):
        merge.communicate(timeout=90)
        answer = connection.getresponse()
        said = answer.read()
        c.must("merge", "t", "-u", "/dev/null")
        before = c.must("cat", "t")
    time.sleep(8)
    left = c.must("cat", "t")
    is_refused = answer.status >= 400 and b"may yet take effect" not in said
    saw = f"the post got {answer.status} {said}; the table had {before}, then {left}"
    return is_refused and CAPTURE in left, saw

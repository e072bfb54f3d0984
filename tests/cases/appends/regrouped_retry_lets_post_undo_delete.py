"""A post waits in the leader's memory, behind a merge's upload, when the leader is paused. Its client hangs
up, and the node has that hang-up at once. The client sends its outbox, which has grown by a line, to another
node, and then deletes the first capture. Both are confirmed. The old leader then goes on.
In the control the retry has exactly the lines of the first try."""

import time

from cases.appends._late import CAPTURE, OTHER, paused, send
from cases.appends._posts import begin_upload
from cases.rig.basics import until
from cases.rig.local import LocalCluster

NEWER = b"org,c)/ 20260101000000 http://c.org/ text/html 200 ABC - - 900 0 c.gz\n"


def show(control):
    c = LocalCluster(4)
    slow, sound = c.leader_number(), c.follower()
    assert c.ask(slow, "/outback/t", "POST", OTHER)[0] == 200
    merge = begin_upload(c, "merge", "t", start=b"")
    until(lambda: b"loading" in c.must("job", "list"), "the merge's upload")
    ahead, connection = c.connect(sound), c.connect(sound)
    send(c, ahead, "/outback/t", OTHER)
    until(lambda: b"waiting" in c.must("job", "list"), "the group of the post ahead")
    send(c, connection, "/outback/t", CAPTURE)
    time.sleep(1)
    connection.close()  # at a node that runs throughout
    time.sleep(2)
    with paused(c, slow):
        merge.communicate(timeout=90)
        retry = CAPTURE if control else CAPTURE + NEWER
        assert c.ask(sound, "/outback/t", "POST", retry, timeout=90)[0] == 200
        assert c.ask(sound, "/outback/t/delete", "POST", CAPTURE, timeout=90)[1] == b"Deleted 1 records\n"
        assert CAPTURE not in c.must("cat", "t")
    time.sleep(6)
    left = c.must("cat", "t")
    return CAPTURE in left, f"after the confirmed delete of org,a)/, the table has {left}"

"""A post waits in the leader's memory, behind a merge's upload, when the leader is paused. Its client gives
up, posts it to another node and then deletes it, and both are confirmed. The old leader then goes on.
In the control the first post is never sent."""

import time

from cases.appends._late import CAPTURE, OTHER, paused, send
from cases.appends._posts import begin_upload
from cases.rig.basics import until
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    slow, sound = c.leader_number(), c.follower()
    assert c.ask(slow, "/outback/t", "POST", OTHER)[0] == 200
    merge = begin_upload(c, "merge", "t", start=b"")
    until(lambda: b"loading" in c.must("job", "list"), "the merge's upload")
    ahead, connection = c.connect(slow), c.connect(slow)
    send(c, ahead, "/outback/t", OTHER)
    until(lambda: b"waiting" in c.must("job", "list"), "the group of the post ahead")
    if not control:
        send(c, connection, "/outback/t", CAPTURE)
    time.sleep(1)
    with paused(c, slow):
        connection.close()
        merge.communicate(timeout=90)
        assert c.ask(sound, "/outback/t", "POST", CAPTURE, timeout=90)[0] == 200
        assert c.ask(sound, "/outback/t/delete", "POST", CAPTURE, timeout=90)[1] == b"Deleted 1 records\n"
    ahead.getresponse()
    time.sleep(5)
    left = c.must("cat", "t")
    return left != OTHER, f"the table has {left}"

"""A client posts a capture to a node that is paused. It gives up, posts it to another node and then deletes
it, and both are confirmed. The first node then goes on. In the control the first post is never sent."""

import time

from cases.appends._late import CAPTURE, OTHER, paused, send
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    slow, sound = c.follower(), c.leader_number()
    assert c.ask(slow, "/outback/t", "POST", OTHER)[0] == 200
    connection = c.connect(slow)
    with paused(c, slow):
        if not control:
            send(c, connection, "/outback/t", CAPTURE)
        connection.close()
        assert c.ask(sound, "/outback/t", "POST", CAPTURE, timeout=90)[0] == 200
        assert c.ask(sound, "/outback/t/delete", "POST", CAPTURE, timeout=90)[1] == b"Deleted 1 records\n"
    time.sleep(5)
    left = c.must("cat", "t")
    return left != OTHER, f"the table has {left}"

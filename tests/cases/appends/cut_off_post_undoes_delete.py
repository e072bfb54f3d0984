"""As `late_post_undoes_delete`, but the client's connection is cut before it hangs up, so the paused node
never learns of that. In the control the first post is never sent."""

import time

from cases.appends._late import CAPTURE, OTHER, paused, send
from cases.rig.basics import shell
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    slow, sound = c.follower(), c.leader_number()
    assert c.ask(slow, "/outback/t", "POST", OTHER)[0] == 200
    connection = c.connect(slow)
    ports = connection.sock.getsockname()[1], connection.sock.getpeername()[1]
    with paused(c, slow):
        if not control:
            send(c, connection, "/outback/t", CAPTURE)
        time.sleep(2)
        rule = "tcp sport %d tcp dport %d drop" % ports
        shell("nft -f -", "table inet t { chain i { type filter hook input priority 0; %s; }; }\n" % rule)
        connection.close()
        assert c.ask(sound, "/outback/t", "POST", CAPTURE, timeout=90)[0] == 200
        assert c.ask(sound, "/outback/t/delete", "POST", CAPTURE, timeout=90)[1] == b"Deleted 1 records\n"
    time.sleep(10)
    left = c.must("cat", "t")
    return left != OTHER, f"the table has {left}"

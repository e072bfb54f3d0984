"""As `late_post_undoes_delete`, but through a proxy that keeps its own connection to the paused node open
when its client gives up. In the control the first post is never sent."""

import contextlib
import time

from cases.appends._late import CAPTURE, OTHER, paused, send
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    slow, sound = c.follower(), c.leader_number()
    assert c.ask(slow, "/outback/t", "POST", OTHER)[0] == 200
    with contextlib.closing(c.connect(slow)) as proxy:
        with paused(c, slow):
            if not control:
                send(c, proxy, "/outback/t", CAPTURE)
            assert c.ask(sound, "/outback/t", "POST", CAPTURE, timeout=90)[0] == 200
            assert c.ask(sound, "/outback/t/delete", "POST", CAPTURE, timeout=90)[1] == b"Deleted 1 records\n"
        time.sleep(5) if control else proxy.getresponse()
    left = c.must("cat", "t")
    return left != OTHER, f"the table has {left}"

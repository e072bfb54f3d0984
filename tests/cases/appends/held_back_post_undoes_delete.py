"""As `proxied_post_undoes_delete`, but no node pauses: the proxy itself holds the first post back until its
client has given up, tried again and deleted the line. The case plays the proxy, so the node sees what it
would of a new post. In the control the proxy passes the post on at once."""

import contextlib

from cases.appends._late import CAPTURE, OTHER, send
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    behind_proxy, direct = c.follower(), c.leader_number()
    assert c.ask(behind_proxy, "/outback/t", "POST", OTHER)[0] == 200

    def pass_on():
        with contextlib.closing(c.connect(behind_proxy)) as proxy:
            send(c, proxy, "/outback/t", CAPTURE)
            proxy.getresponse()

    if control:
        pass_on()
    assert c.ask(direct, "/outback/t", "POST", CAPTURE, timeout=90)[0] == 200
    assert c.ask(direct, "/outback/t/delete", "POST", CAPTURE, timeout=90)[1] == b"Deleted 1 records\n"
    if not control:
        pass_on()
    left = c.must("cat", "t")
    return left != OTHER, f"the table has {left}"

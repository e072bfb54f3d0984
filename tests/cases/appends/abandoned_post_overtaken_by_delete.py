"""Two posts wait for a merge's upload, so the second is not yet in a group. Its client hangs up, and two
seconds later sends a delete for that capture, which is confirmed. The post was either dropped or had its
place ahead of the delete, so the capture must be absent. In the control no post is ahead of it."""

import time

from cases.appends._late import CAPTURE, OTHER, send
from cases.appends._posts import begin_upload
from cases.rig.basics import until
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    node = c.follower()
    assert c.ask(node, "/outback/t", "POST", OTHER)[0] == 200
    merge = begin_upload(c, "merge", "t", start=b"")
    until(lambda: b"loading" in c.must("job", "list"), "the merge's upload")
    ahead, post, delete = (c.connect(node) for _ in range(3))
    if not control:
        send(c, ahead, "/outback/t", OTHER)
        until(lambda: b"waiting" in c.must("job", "list"), "the group of the post ahead")
    send(c, post, "/outback/t", CAPTURE)
    time.sleep(2)
    post.close()
    time.sleep(2)
    send(c, delete, "/outback/t/delete", CAPTURE)
    time.sleep(2)
    merge.communicate(timeout=90)
    answer = delete.getresponse()
    said = answer.read()
    assert answer.status == 200, said
    time.sleep(5)
    left = c.must("cat", "t")
    return CAPTURE in left, f"the delete answered {said}, and then the table has {left}"

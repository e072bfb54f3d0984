"""`/delete` empties a collection, and one capture is then posted twice in one body. It must be stored once.
In the control another capture stays."""

from cases.appends._posts import lines, post
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    assert post(c, "/outback/live", lines(2 if control else 1))[0] == 200
    assert post(c, "/outback/live/delete", lines(1))[0] == 200
    status, text, _ = post(c, "/outback/live", 2 * lines(1, seed=1))
    count = len(c.keys("live"))
    return (status, count) != (200, 1 + control), f"the post got {status}: {text}; {count} lines are stored"

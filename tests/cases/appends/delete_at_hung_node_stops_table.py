"""One machine's disk hangs, and the leader has given the node up. A client sends that node a `/delete`, and
leaves after 3 s. A crawler's post through a sound node must then cost only seconds.

In the control the client posts a new capture. In the variant `corrected` it corrects one."""

from cases.appends._posts import lines, post
from cases.rig.basics import until
from cases.rig.machines import MachineCluster


def capture(page, status=200):
    return f"org,a)/{page} 20260101000000 http://a.org/{page} text/html {status} ABC - - 9 0 a.gz\n".encode()


def show(control, corrected=False):
    c = MachineCluster(4, own_disks=True)
    assert post(c, "/outback/live", lines(1000) + capture("a"))[0] == 200
    leader = c.leader_number()
    hung = 2 if leader == 3 else 3
    c.freeze(hung)
    until(lambda: c.status()["nodes"][hung]["state"] != "up", "the hang to be noticed", 90)
    path, body = "/outback/live/delete", capture("a")
    if control or corrected:
        path, body = "/outback/live", capture("b") if control else capture("a", 404)
    first = post(c, path, body, hung, timeout=3)
    status, _, seconds = post(c, "/outback/live", capture("c"), leader)
    return status != 200 or seconds > 20, f"the client got {first}; the crawler {status} after {seconds} s"

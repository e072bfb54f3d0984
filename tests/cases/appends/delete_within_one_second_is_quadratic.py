"""One URL has 15,000 captures in one second, and a `/delete` names 3,000 of them. It must be answered within
40 s. In the control each capture has a URL of its own."""

from cases.appends._posts import post
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    line = b"org,a)/%d 20260101000000 http://a.org/%d text/html 200 ABC - - 900 %d a.gz\n"
    lines = [line % (n * control, n * control, n) for n in range(15_000)]
    c.must("submit", "t", stdin=b"".join(lines))
    status, text, seconds = post(c, "/outback/t/delete", b"".join(lines[:3000]), timeout=40)
    is_right = status == 200 and c.must("cat", "t") == b"".join(sorted(lines[3000:]))
    return not is_right, f"the delete got {status} after {seconds} s: {text}"

"""A corrected line is posted to /outback while a merge of its table uploads for four more seconds. The client
must get no `100 Continue`, which it has not asked for: Node's fetch fails on one, and nginx takes it for the
answer. In the control there is no merge."""

import subprocess
import time

from cases.rig.local import LocalCluster


def post(c, mime):
    line = f"- 20200101000000 http://example.org/ {mime} 200 {'A' * 32} - - 500 100 a.warc.gz\n"
    link = c.dial(0)
    link.sendall(
        f"POST /outback/t HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {c.token}\r\nConnection: close\r\n"
        f"Content-Length: {len(line)}\r\n\r\n{line}".encode()
    )
    return link.makefile("rb").read()


def show(control):
    c = LocalCluster(3)
    post(c, "unk")
    if not control:
        slow = subprocess.Popen(["sh", "-c", "seq 500000; sleep 5"], stdout=subprocess.PIPE)
        subprocess.Popen(c.argv("merge", "t", "-u", "-"), stdin=slow.stdout)
        time.sleep(1)
    answer = post(c, "text/html")
    stored = c.must("cat", "t", "--prefix", "org,")
    is_right = answer.startswith(b"HTTP/1.1 200 ") and stored.count(b"\n") == 1 and b"text/html" in stored
    return not is_right, f"the answer begins {answer[:40]!r}, and the table has {stored!r}"

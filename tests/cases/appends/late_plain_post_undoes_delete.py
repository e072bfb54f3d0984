"""As `late_post_undoes_delete`, but the client speaks HTTP/1.0, as nginx does to its servers. A second such
client only closes its sending side, and must be served. In the control the first post is never sent."""

import socket
import time

from cases.appends._late import CAPTURE, OTHER, paused
from cases.rig.local import LocalCluster

THIRD = OTHER.replace(b"org,b", b"org,c").replace(b"b.org", b"c.org")


def plain_post(c, body):
    head = f"POST /outback/t HTTP/1.0\r\nAuthorization: Bearer {c.token}\r\nContent-Length: {len(body)}"
    return f"{head}\r\n\r\n".encode() + body


def show(control):
    c = LocalCluster(3)
    slow, sound = c.follower(), c.leader_number()
    assert c.ask(slow, "/outback/t", "POST", OTHER)[0] == 200
    gone, waiting = c.dial(slow), c.dial(slow)
    with paused(c, slow):
        if not control:
            gone.sendall(plain_post(c, CAPTURE))
        gone.close()
        waiting.sendall(plain_post(c, THIRD))
        waiting.shutdown(socket.SHUT_WR)
        assert c.ask(sound, "/outback/t", "POST", CAPTURE, timeout=90)[0] == 200
        assert c.ask(sound, "/outback/t/delete", "POST", CAPTURE, timeout=90)[1] == b"Deleted 1 records\n"
    waiting.settimeout(90)
    answer = waiting.makefile("rb").read()
    time.sleep(5)
    left = c.must("cat", "t")
    is_wrong = left != OTHER + THIRD or not answer.startswith(b"HTTP/1.1 200 OK\r\n")
    return is_wrong, f"the table has {left}; the client that waited got {answer[:40]}"

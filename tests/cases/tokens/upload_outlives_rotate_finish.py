"""An HTTP upload and a read begin with the old token, and go on after rotate --finish has returned."""

import socket
import time

from cases.rig.basics import say
from cases.rig.client import token_in
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = HostCluster(4)
    keys = url_lines("k", 600000)
    c.put("index", keys)
    c.put("other", keys)
    old, old_reader = token_in(c.admin), token_in(c.admin, "read-only-token")
    host, port = c.config()["nodes"][3]["http_address"].split(":")

    def begin(head):
        s = socket.socket()
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        s.settimeout(30)
        s.connect((host, int(port)))
        s.sendall(head.encode())
        return s

    def both():
        pair = (
            begin(
                f"PUT /v1/tables/index HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: "
                f"Bearer {old}\r\nTransfer-Encoding: chunked\r\n\r\n2\r\na\n\r\n"
            ),
            begin(
                f"GET /v1/tables/other/keys HTTP/1.1\r\nHost: x\r\nConnection: "
                f"close\r\nAuthorization: Bearer {old_reader}\r\n\r\n"
            ),
        )
        time.sleep(1)
        return pair

    def rest(s, last=b""):
        got = bytearray()
        try:
            s.sendall(last)
            while more := s.recv(1 << 20):
                got += more
        except OSError:
            pass
        return bytes(got)

    if not control:
        upload, read = both()
    c.must("cluster", "rotate")
    c.must("cluster", "rotate", "--finish", show=True)
    if control:
        upload, read = both()
    time.sleep(5)
    say("new requests with the old token:", c.http_statuses(old))
    answer = rest(upload, b"b\r\nafter-end\n\n\r\n0\r\n\r\n")
    size = len(rest(read))
    time.sleep(3)
    got = c.must("cat", "index")
    return (
        got != sorted_lines(keys) or size > len(sorted_lines(keys)),
        f"the upload gets {answer[:12]}, and index holds {got[:30]} ({len(got.splitlines())} "
        f"keys); the read gets {size} bytes of a table of {len(sorted_lines(keys))}",
    )

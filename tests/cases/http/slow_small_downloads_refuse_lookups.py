"""Sixty clients on slow links each download a part of under 4 MiB, from a node of 64 MiB. Look-ups never wait
for transfers or slow clients, so one of 220 KB must be answered. In the control, each downloads the
whole table."""

import socket
import time

from cases.rig.basics import AT_END, shell
from cases.rig.local import LocalCluster


def show(control):
    shell("echo 4096 16384 262144 > /proc/sys/net/ipv4/tcp_wmem")  # as on a slow link; in this namespace only
    c = LocalCluster(3, memory="64M")
    keys = b"".join(b"key%07d\n" % number for number in range(4_000_000))
    c.must("submit", "t", "--part-size", "3M", "--mirror", "before-commit", stdin=keys)
    path = "keys" if control else "parts/1"
    head = f"GET /v1/tables/t/{path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.reader_token}\r\n\r\n"
    for _ in range(60):
        client = AT_END.enter_context(c.dial(0))
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
        client.sendall(head.encode())
        time.sleep(0.05)
    time.sleep(15)
    status, body, _ = c.ask(0, "/v1/tables/t/keys?limit=20000")
    return body != keys[:220_000], f"the look-up gets {status}: {body[:110]!r}"

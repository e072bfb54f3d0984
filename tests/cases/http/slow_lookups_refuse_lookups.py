"""Sixty clients on slow links each look up 1 MB of keys at a node of 64 MiB, and take none of it. Look-ups
never wait for slow clients, so a quick client's look-up of 220 KB must be answered. In the control there are
six."""

import socket
import time

from cases.rig.basics import AT_END, shell
from cases.rig.local import LocalCluster


def show(control):
    shell("echo 4096 16384 262144 > /proc/sys/net/ipv4/tcp_wmem")  # as on a slow link; in this namespace only
    c = LocalCluster(3, memory="64M")
    keys = b"".join(b"key%07d%s\n" % (number, b"x" * 99) for number in range(100_000))
    c.must("submit", "t", "--mirror", "before-commit", stdin=keys)
    path = "/v1/tables/t/keys?prefix=key001"
    head = f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.token}\r\n\r\n"
    for _ in range(6 if control else 60):
        client = AT_END.enter_context(c.dial(0))
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
        client.sendall(head.encode())
        client.recv(12)
    time.sleep(5)
    status, body, _ = c.ask(0, "/v1/tables/t/keys?limit=2000")
    return body != keys[:220_000], f"the look-up gets {status}: {body[:110]!r}"

"""A client shuts its sending side after its request, as `nc -N` and socat do, and waits 4 s for a turn."""

import socket
import time

from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3, memory="64M", timeout=200)
    keys = b"".join(b"%09d%s\n" % (n, b"x" * 90) for n in range(300_000))
    cluster.run("submit", "t", stdin=keys)
    request = (
        f"GET /v1/tables/t/keys HTTP/1.1\r\nHost: h\r\nAuthorization: "
        f"Bearer {cluster.reader_token}\r\nConnection: close\r\n\r\n"
    ).encode()
    others = [cluster.dial(0) for _ in range(2)]  # two downloads have the node's two turns
    for link in others:
        link.sendall(request)
        link.recv(1)
    link = cluster.dial(0)
    link.sendall(request)
    if not control:
        link.shutdown(socket.SHUT_WR)
    time.sleep(4)
    for other in others:
        other.close()
    came = link.makefile("rb").read()
    return not came.endswith(b"0\r\n\r\n"), f"{len(came)} bytes came, beginning {came[:15]!r}"

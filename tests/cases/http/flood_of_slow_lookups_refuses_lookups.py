"""As `slow_lookups_refuse_lookups`, but up to twenty new slow clients come each second. Each of a quick
client's look-ups of 220 KB must be answered. In the control the flood has ended."""

import socket
import threading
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

    def flood(clients):
        for _ in range(clients):
            client = AT_END.enter_context(c.dial(0))
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
            client.sendall(head.encode())
            client.recv(12)
            time.sleep(0.05)

    flood(60)
    more = threading.Thread(target=flood, args=[0 if control else 100])
    more.start()
    time.sleep(5 if control else 0)
    statuses = []
    for _ in range(10):
        statuses.append(c.ask(0, "/v1/tables/t/keys?limit=2000")[0])
        time.sleep(0.3)
    more.join()
    return set(statuses) != {200}, f"the look-ups get {statuses}"

"""One request with no token and 16 MiB of short header lines, at a node with --memory 64M."""

import time

from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3, memory="64M", timeout=200)
    node = cluster.follower()
    # The trigger is only where the packets end: one byte into a line. The control ends them at a line's end.
    start, line, end = (b"", b"a:\r\n", b"\r\n") if control else (b"a", b":\r\na", b":\r\n\r\n")
    link = cluster.dial(node)
    try:
        link.sendall(b"GET /v1/tables HTTP/1.1\r\nHost: x\r\n" + start)
        time.sleep(0.2)
        for _ in range(256):
            link.sendall(line * 16384)
        link.sendall(end)
    except OSError:
        pass
    try:
        status = link.recv(100)[9:12].decode() or "closed"
    except OSError:
        status = "closed"
    peak = cluster.peak_mib(node)
    bad = status not in ("431", "400", "closed") or peak > 64 or not cluster.alive(node)
    return bad, f"16 MiB of headers with no token got {status}; the node's peak was {peak:.0f} MiB of 64"

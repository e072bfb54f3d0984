"""60 requests with no token, each within the 64 KiB limit, at a node with --memory 64M."""

import itertools
import string

from cases.rig.local import LocalCluster


def show(control):
    names = ["".join(letters) for letters in itertools.product(string.ascii_lowercase, repeat=3)][:10500]
    # Both are 63 KB: many short lines, or in the control one long one.
    fields = "a: " + "b" * 62995 + "\r\n" if control else "".join(name + ":\r\n" for name in names)
    request = f"GET /v1/tables HTTP/1.1\r\nHost: x\r\nConnection: close\r\n{fields}\r\n".encode()
    cluster = LocalCluster(3, memory="64M", timeout=200)
    node = cluster.follower()
    links = [cluster.dial(node) for _ in range(60)]
    for link in links:
        link.sendall(request)
    statuses = sorted({link.recv(12)[9:].decode() for link in links})
    peak = cluster.peak_mib(node)
    return peak > 64 or not cluster.alive(
        node
    ), f"they got {statuses}; the node's peak was {peak:.0f} MiB of 64"

"""Two HEAD requests for a filtered domain query, and then a look-up of one URL."""

import time

from cases.rig.inputs import SEARCH, captures
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3, memory="64M", timeout=200)
    cluster.run("submit", "t", stdin=captures(1_500_000))
    node = cluster.follower()
    method = "GET" if control else "HEAD"
    links = [cluster.dial(node) for _ in range(2)]  # as many as the node has turns for look-ups
    for link in links:
        link.sendall(
            f"{method} {SEARCH} HTTP/1.1\r\nHost: x\r\nAuthorization: "
            f"Bearer {cluster.reader_token}\r\n\r\n".encode()
        )
    time.sleep(8)  # by now each has read over 4 MiB, so it is a transfer
    began = time.time()
    status = cluster.ask(node, "/v1/tables/t/cdx?url=example.org/page/7")[0]
    took = time.time() - began
    return (
        status != 200 or took > 5,
        f"beside two {method} scans, the look-up got {status} after {took:.2f} s",
    )

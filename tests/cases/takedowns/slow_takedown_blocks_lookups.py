"""Two clients are slow to send the body of a takedown, while another does a look-up."""

import time

from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3, memory="64M", timeout=200)
    cluster.run("submit", "t", stdin=b"a\nb\nc\n")
    node = cluster.follower()
    # The control is as slow with the body of an upload.
    start = "PUT /v1/tables/other" if control else "POST /v1/tables/t/takedowns"
    links = [cluster.dial(node) for _ in range(2)]  # as many as the node has turns for look-ups
    for link in links:
        link.sendall(
            f"{start} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer "
            f'{cluster.token}\r\nContent-Length: 16\r\n\r\n{{"keys": '.encode()
        )
    time.sleep(1)
    began = time.time()
    status, body, _ = cluster.ask(node, "/v1/tables/t/keys?prefix=a")
    took = time.time() - began
    return (status, body) != (200, b"a\n") or took > 5, f"the look-up got {status} after {took:.2f} s"

"""Two clients give up on a filtered domain query after 2 s. 15 s later, another uploads one key."""

import time

from cases.rig.inputs import SEARCH, captures
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3, memory="64M", timeout=200)
    cluster.run("submit", "t", stdin=captures(3_000_000))
    cluster.run("job", "wait", "--mirrored", cluster.ask(0, "/v1/tables/t/keys?limit=1")[2]["Prefixsort-Job"])
    node = cluster.follower()
    # In the control the lines match, so the node writes to its client.
    path = SEARCH.replace("status:404", "status:200") if control else SEARCH
    links = [cluster.dial(node) for _ in range(2)]  # as many as the node has turns for transfers
    for link in links:
        link.sendall(
            f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.reader_token}\r\n\r\n".encode()
        )
    time.sleep(2)
    for link in links:
        link.close()
    time.sleep(13)
    before = cluster.cpu_seconds(node)
    time.sleep(2)
    cores = (cluster.cpu_seconds(node) - before) / 2
    status = cluster.ask(node, "/v1/tables/other", "PUT", b"a\n")[0]
    return (
        status != 202,
        f"15 s after its clients left, the node used {cores:.1f} cores, and an upload got {status}",
    )

"""Eight readers with the read-only token ask /outback on a node of 64 MiB for a URL of 900 KB.

Their `fl` names `url` 32 times, and in the control once. No node may exceed --memory.
"""

from concurrent.futures import ThreadPoolExecutor

from cases.cdx._outback import cdx_line, must_post
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3, memory="64M")
    must_post(cluster, cdx_line("http://example.org/#" + '"a":1,' * 150_000))
    node = cluster.follower()
    path = "/outback/t?url=example.org&output=json&fl=" + ",".join(["url"] * (1 if control else 32))
    with ThreadPoolExecutor(8) as pool:
        statuses = set(pool.map(lambda _: cluster.ask(node, path)[0], range(16)))
    peak = cluster.peak_mib(node)
    return not 0 < peak <= 64, f"statuses {statuses}; the node's peak is {peak:.0f} MiB"

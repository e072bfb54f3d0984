"""For 10 s, 56 readers with the read-only token ask a node of 64 MiB for a URL of 63 KB whose query is all
`&`. No node may exceed --memory. In the control, the query is all letters."""

import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.inputs import captures
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin=captures(1000))
    node = c.follower()
    path = "/v1/tables/t/cdx?url=example.org&alt_url=example.org/?" + ("a" if control else "&") * 63_000
    end = time.monotonic() + 10

    def read(_):
        while time.monotonic() < end:
            assert c.ask(node, path)[0] in (200, 400, 503, 0)

    with ThreadPoolExecutor(56) as pool:
        list(pool.map(read, range(56)))
    return c.peak_mib(node) > 64, f"the node's peak is {c.peak_mib(node):.0f} MiB"

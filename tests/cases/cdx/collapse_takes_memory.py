"""Four CDX queries with 32 collapses each, on lines of 1 MB, at --memory 64M."""

import random
from concurrent.futures import ThreadPoolExecutor

from cases.rig.local import LocalCluster


def show(control):
    noise = random.Random(1)
    lines = "".join(
        f'org,example)/{n} 20200101000000 {{"url": "{noise.randbytes(500_000).hex()}"}}\n' for n in range(12)
    )
    cluster = LocalCluster(3, memory="64M", timeout=200)
    cluster.run("submit", "t", "--mirror", "before-commit", stdin=lines.encode())
    node = cluster.follower()
    path = "/v1/tables/t/cdx?url=example.org/*" + "&collapse=url" * (1 if control else 32)
    with ThreadPoolExecutor(4) as pool:
        statuses = sorted(set(pool.map(lambda _: cluster.ask(node, path, timeout=90)[0], range(8))))
    peak = cluster.peak_mib(node)
    return peak > 64 or not cluster.alive(
        node
    ), f"the queries got {statuses}; the node's peak was {peak:.0f} MiB of 64"

"""Four filtered queries on CDXJ lines of 1 MB that are not UTF-8, at a node of 64 MiB."""

from concurrent.futures import ThreadPoolExecutor

from cases.rig.local import LocalCluster


def show(control):
    filler = (b"x" if control else b"\xff") * 1_040_000
    cluster = LocalCluster(3, memory="64M", timeout=200)
    cluster.run(
        "submit",
        "t",
        stdin=b"".join(b'org,a)/%d 20200101000000 {"url": "%s"}\n' % (n, filler) for n in range(6)),
    )
    node = cluster.follower()
    before = cluster.peak_mib(node)

    def ask(_):
        return cluster.ask(node, "/v1/tables/t/cdx?url=a.org/*&output=json&filter=!=url:z", timeout=90)[0]

    with ThreadPoolExecutor(4) as pool:
        statuses = list(pool.map(ask, range(12)))
    peak = cluster.peak_mib(node)
    return peak > 64, f"peak memory went from {before:.0f} to {peak:.0f} MiB of 64; statuses {set(statuses)}"

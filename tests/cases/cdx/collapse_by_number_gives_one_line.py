"""Collapses by year, naming the timestamp by its column's number as wayback-cdx-server allows."""

from cases.rig.local import LocalCluster


def show(control):
    lines = "".join(
        f"org,example)/ {year}0{month}01000000 http://example.org/ text/html 200 AAAA - - 9 0 a.warc.gz\n"
        for year in range(2010, 2020)
        for month in (1, 2)
    )
    cluster = LocalCluster(3, memory="64M", timeout=200)
    cluster.run("submit", "t", stdin=lines.encode())
    field = "timestamp" if control else "1"
    status, body, _ = cluster.ask(0, f"/v1/tables/t/cdx?url=example.org&collapse={field}:4")
    count = body.count(b"\n")
    return status != 400 and count != 10, f"collapse={field}:4 on ten years gave {status} and {count} line(s)"

"""One CDX query with a recursive filter, on a table of one short line, at --memory 64M."""

from urllib.parse import quote

from cases.rig.local import LocalCluster

URL = "https://example.org/news/2020/01/an-article-with-an-ordinary-name.html"
LINE = f'org,example)/a 20200101000000 {{"url": "{URL}", "status": "200"}}\n'.encode()


def show(control):
    cluster = LocalCluster(3, memory="64M", timeout=200)
    cluster.run("submit", "t", stdin=LINE)
    node = cluster.follower()
    pattern = ("(.|..)*x" if control else "(.|(?1)(?1))*X") + "()" * 490
    status = cluster.ask(
        node, "/v1/tables/t/cdx?url=example.org/a&filter=" + quote("~url:" + pattern), timeout=90
    )[0]
    peak = cluster.peak_mib(node)
    return peak > 64 or not cluster.alive(
        node
    ), f"the query got {status}; the node's peak was {peak:.0f} MiB of 64"

"""A CDX line's URL has a space, and ends in what looks like a media type. In the control, it does not."""

import json

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    url = f"http://a.org/x?q=the {'y' if control else 'x'}-files/season1,"
    rest = "text/html 200 3I42H3S6NNFQ2MSVX7XZKYAYSCX5QBYJ - - 1043 333 a.warc.gz"
    c.must("submit", "t", stdin=f"org,a)/x 20200101000000 {url} {rest}\n".encode())
    line = json.loads(c.ask(0, "/v1/tables/t/cdx?url=a.org/x&output=json")[1])
    return (line["url"], line["mime"]) != (url, "text/html"), f"url {line['url']!r}, mime {line['mime']!r}"

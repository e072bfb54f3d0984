"""A CDX line's URL has spaces, and its last word has one slash and ends with a comma. Its type is a plain
`text/html`. The URL must stay whole. In the control, it has no comma."""

import json

from cases.rig.local import LocalCluster


def show(control):
    url = "http://a.org/x?q=flour 1/2" + ("" if control else ",")
    rest = "text/html 200 3I42H3S6NNFQ2MSVX7XZKYAYSCX5QBYJ - - 1043 333 a.warc.gz"
    c = LocalCluster(3)
    c.must("submit", "t", stdin=f"org,a)/x 20200101000000 {url} {rest}\n".encode())
    status, body, _ = c.ask(0, "/v1/tables/t/cdx?url=a.org/x&output=json")
    assert status == 200
    line = json.loads(body)
    return line.get("url") != url, f"url is {line.get('url')!r}, and mime {line.get('mime')!r}"

"""A server sent Content-Type twice, so a CDX line's type is `text/html; charset=UTF-8, text/html`. A type's
parameters may have spaces, and the URL must stay whole. In the control, it was sent once."""

import json

from cases.rig.local import LocalCluster


def show(control):
    mime = "text/html; charset=UTF-8" + ("" if control else ", text/html")
    rest = "200 3I42H3S6NNFQ2MSVX7XZKYAYSCX5QBYJ - - 1043 333 a.warc.gz"
    c = LocalCluster(3)
    c.must("submit", "t", stdin=f"org,a)/x 20200101000000 http://a.org/x {mime} {rest}\n".encode())
    status, body, _ = c.ask(0, "/v1/tables/t/cdx?url=a.org/x&output=json")
    assert status == 200
    line = json.loads(body)
    return line.get("url") != "http://a.org/x", f"url is {line.get('url')!r}, and mime {line.get('mime')!r}"

"""A capture had two Content-Type headers, and the first is S3's default, `binary/octet-stream`. The URL,
which has no spaces, must stay as it is. In the control, the first is `application/octet-stream`."""

import json

from cases.rig.local import LocalCluster


def show(control):
    url = "http://a.org/x"
    mime = ("application" if control else "binary") + "/octet-stream, image/png"
    rest = "200 3I42H3S6NNFQ2MSVX7XZKYAYSCX5QBYJ - - 1043 333 a.warc.gz"
    c = LocalCluster(3)
    c.must("submit", "t", stdin=f"org,a)/x 20200101000000 {url} {mime} {rest}\n".encode())
    status, body, _ = c.ask(0, "/v1/tables/t/cdx?url=a.org/x&output=json")
    assert status == 200
    line = json.loads(body)
    return line.get("url") != url, f"url is {line.get('url')!r}, and mime {line.get('mime')!r}"

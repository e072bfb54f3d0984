"""An 11-column CDX line has a type with two parameters, `text/html; charset=utf-8; qs=0.9`. The manual says
that a type's parameters may have spaces, so the line's `url` and `mime` must be as stored, and a filter on
either must find it. In the control, the type has one parameter."""

import json

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    url = "http://example.org/"
    mime = "text/html; charset=utf-8" + ("" if control else "; qs=0.9")
    line = f"org,example)/ 20200101000000 {url} {mime} 200 {'A' * 32} - - 512 1024 a.warc.gz\n"
    c.must("submit", "t", stdin=line.encode())
    path = "/v1/tables/t/cdx?url=example.org&output=json"
    fields = json.loads(c.ask(0, path)[1])
    found = c.ask(0, path + "&filter=mime:text/html")[1].count(b"\n")
    seen = f"url {fields.get('url')!r}, mime {fields.get('mime')!r}; filter=mime:text/html gives {found}"
    return (fields.get("url"), fields.get("mime"), found) != (url, mime, 1), seen

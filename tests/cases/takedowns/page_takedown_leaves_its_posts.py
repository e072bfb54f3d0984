"""Two URLs are taken down, each with a capture of a GET and one of a POST. One has a query, and the other is
an ASP.NET form. No capture may show. In the control, there is no query, and the form has a plain field."""

import json

from cases.rig.local import LocalCluster


def show(control):
    # The URL, the body, and the POST's key as pywb's indexer gives it.
    pages = [
        ("/api?id=7", "q=x", "/api?__wb_method=post&id=7&q=x"),
        ("/form.aspx", "__VIEWSTATE=x", "/form.aspx?__viewstate=x&__wb_method=post"),
    ]
    if control:
        pages = [(path, "q=x", path + "?__wb_method=post&q=x") for path in ("/api", "/form.aspx")]
    lines = ""
    for path, body, key in pages:
        get = {"url": "http://a.org" + path}
        post = get | {"method": "POST", "requestBody": body}
        lines += f"org,a){path} 20260101000000 {json.dumps(get)}\n"
        lines += f"org,a){key} 20260101000000 {json.dumps(post)}\n"
    c = LocalCluster(3)
    c.must("submit", "t", stdin=lines.encode())
    for path, _, _ in pages:
        c.must("takedown", "add", "t", "--url", "a.org" + path)
    status, shown, _ = c.ask(0, "/v1/tables/t/cdx?url=a.org/*&fl=url,method")
    assert status == 200
    return shown != b"", f"readers get {shown!r}"

"""A table has three copies of a CDXJ line that has no digest. With collapse=digest, lines that lack the field
stay. In the control, the three differ in their time."""

from cases.rig.local import LocalCluster


def show(control):
    text = b"".join(b'org,example)/ 202%d0101000000 {"url": "u"}\n' % (n * control) for n in range(3))
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin=text)
    status, body, _ = c.ask(0, "/v1/tables/t/cdx?url=example.org&collapse=digest")
    return body != text, f"status {status}, {len(body.splitlines())} of 3 lines"

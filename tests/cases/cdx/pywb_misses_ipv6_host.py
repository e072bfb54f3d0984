"""Sends the look-up that pywb sends with the documented api_url for a page on an IPv6 address. pywb fills in
alt_url for every GET, and its HTTP library escapes the brackets. The stored capture must be found. In the
control, the address is IPv4."""

from urllib.parse import quote

from cases.rig.local import LocalCluster

LINES = [
    b'1,2,0,192)/a 20200101000000 {"url": "http://192.0.2.1/a"}\n',
    b'2001:db8::1)/a 20200101000000 {"url": "http://[2001:db8::1]/a"}\n',
]


def show(control):
    url, line = ("http://192.0.2.1/a", LINES[0]) if control else ("http://[2001:db8::1]/a", LINES[1])
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin=b"".join(LINES))
    path = f"/v1/tables/t/cdx?url={quote(url)}"
    assert c.ask(0, path)[1] == line
    rest = "&closest=2020&sort=closest&limit=100&matchType=exact"
    status, body, _ = c.ask(0, f"{path}&alt_url={quote(url, safe=':/')}{rest}")
    return body != line, f"status {status}, {body!r}"

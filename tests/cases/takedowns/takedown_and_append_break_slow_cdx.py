"""A slow client has begun to get a CDX answer of 3 MB, and the sockets hold little. A page of that site is
appended, one that the table lacks is taken down, and two seconds later the client reads on. In the control
nothing is appended.

None of its lines is hidden, so it must get them all."""

import http.client
import time
from pathlib import Path

from cases.rig.local import LocalCluster

LINE = b'com,a)/%07d 20270101000000 {"url": "http://a.com/%07d", "status": "200"}\n'


def show(control):
    for name in "tcp_rmem", "tcp_wmem":
        Path("/proc/sys/net/ipv4", name).write_text("4096 65536 131072")  # of this case's own namespace
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"".join(LINE % (page, page) for page in range(35_000)))
    connection = c.connect(0)
    connection.request("GET", "/v1/tables/t/cdx?url=a.com/*", headers={"Authorization": f"Bearer {c.token}"})
    answer = connection.getresponse()
    assert answer.status == 200
    if not control:
        c.must("append", "t", stdin=LINE % (50_000, 50_000))
    c.must("takedown", "add", "t", "--prefix", "com,a)/absent")
    time.sleep(2)
    try:
        return False, f"it got all {len(answer.read())} bytes"
    except http.client.IncompleteRead as broken:
        return True, f"it broke off after {len(broken.partial)} bytes"

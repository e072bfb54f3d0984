"""A table has an old takedown, which its last night has left out. A slow client has begun to get that night's
changes, of 3 MB, and the sockets hold little. A line is then appended, and the client reads on. No takedown
is added or lifted meanwhile. In the control the table has no takedown.

It must get all changes between the versions that it opened."""

import http.client
import time
from pathlib import Path

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    for name in "tcp_rmem", "tcp_wmem":
        Path("/proc/sys/net/ipv4", name).write_text("4096 65536 131072")  # of this case's own namespace
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"a\n")
    if not control:
        c.must("takedown", "add", "t", "--prefix", "org,other)/")
    c.must("submit", "t", "--mirror", "before-commit", stdin=url_text("page", 50_000))
    status, whole, _ = c.ask(0, path := "/v1/tables/t/changes?from=1")
    connection = c.connect(0)
    connection.request("GET", path, headers={"Authorization": f"Bearer {c.reader_token}"})
    answer = connection.getresponse()
    assert status == answer.status == 200
    c.must("append", "t", stdin=b"new\n")
    time.sleep(2)
    try:
        got = answer.read()
    except http.client.IncompleteRead as broken:
        got = broken.partial
    return got != whole, f"got {len(got)} of {len(whole)} bytes; {c.log_lines('n0', 'stream_broken')}"

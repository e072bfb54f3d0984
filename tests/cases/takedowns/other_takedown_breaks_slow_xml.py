"""A slow client has begun to get an XML answer of /outback, and the sockets hold little. A key that the table
does not have is then taken down, and two seconds later the client reads on. The table stays as it is. In the
control nothing is taken down.

A takedown of other keys must cost it nothing."""

import http.client
import time
from pathlib import Path

from cases.rig.local import LocalCluster

LINE = b"com,a)/ 20270101%06d http://a.com/ text/html 200 ABC - - 900 %d a.gz\n"


def read_slowly(hidden):
    for name in "tcp_rmem", "tcp_wmem":
        Path("/proc/sys/net/ipv4", name).write_text("4096 65536 131072")  # of this case's own namespace
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"".join(LINE % (number % 60, number) for number in range(4000)))
    connection = c.connect(0)
    path = "/outback/t?q=type:urlquery+url:http%3A%2F%2Fa.com%2F"
    connection.request("GET", path, headers={"Authorization": f"Bearer {c.reader_token}"})
    answer = connection.getresponse()
    assert answer.status == 200
    if hidden:
        c.must("takedown", "add", "t", "--prefix", hidden)
    time.sleep(2)
    try:
        return False, f"it got all {len(answer.read())} bytes"
    except http.client.IncompleteRead as broken:
        return True, f"it broke off after {len(broken.partial)} bytes: {c.log_lines('n0', 'stream_broken')}"


def show(control):
    return read_slowly(None if control else "org,other)/")

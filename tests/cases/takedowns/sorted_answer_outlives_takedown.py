"""Slow clients have got all but 700 KB of CDX answers of 8 MB, in reverse and by `closest`, and the sockets
hold little. The last line of each is then taken down, and three seconds later they read on. In the control
that comes before the queries.

Neither may give that line, which had not been sent."""

import http.client
import time
from pathlib import Path

from cases.rig.local import LocalCluster

LINE = b'com,a)/%s 20270101000000 {"url": "http://a.com/%s", "status": "200"}\n'


def take_down(c):
    for page in "-secret", "secret":
        c.must("takedown", "add", "t", "--prefix", f"com,a)/{page}")


def show(control):
    for name in "tcp_rmem", "tcp_wmem":
        Path("/proc/sys/net/ipv4", name).write_text("4096 65536 131072")  # of this case's own namespace
    c = LocalCluster(3, memory="512M")
    pages = [b"-secret", *(b"%07d" % number for number in range(100_000)), b"secret"]
    text = b"".join(LINE % (page, page) for page in pages)
    c.must("submit", "t", "--mirror", "before-commit", stdin=text)
    answers = {}
    if control:
        take_down(c)
    for node, order in enumerate(["sort=reverse", "closest=2027"]):
        connection = c.connect(node)
        path = f"/v1/tables/t/cdx?url=a.com/*&{order}"
        connection.request("GET", path, headers={"Authorization": f"Bearer {c.reader_token}"})
        answers[order] = connection.getresponse()
        answers[order].read(len(text) - 700_000)
    time.sleep(2)
    if not control:
        take_down(c)
    time.sleep(3)
    seen = {}
    for order, answer in answers.items():
        try:
            seen[order] = b"secret" in answer.read(), True
        except http.client.IncompleteRead as broken:
            seen[order] = b"secret" in broken.partial, False
    return any(gave for gave, _ in seen.values()), f"(gave the line, ended well): {seen}"

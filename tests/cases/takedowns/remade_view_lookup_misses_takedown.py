"""Slow clients have begun to get answers of 3 MB from a view, and the sockets hold little. The view is made
anew over the next night's table, which is the only way to change its tables. Then the last key of the first
table is taken down, and two seconds later they read on. Neither may give that key. In the control the view
stays."""

import http.client
import time
from pathlib import Path

from cases.rig.local import LocalCluster

LINE = b'com,a)/%s 20270101000000 {"url": "http://a.com/%s", "status": "200"}\n'


def show(control):
    for name in "tcp_rmem", "tcp_wmem":
        Path("/proc/sys/net/ipv4", name).write_text("4096 65536 131072")  # of this case's own namespace
    c = LocalCluster(3)
    pages = [*(b"%07d" % number for number in range(35_000)), b"secret"]
    c.must("submit", "monday", stdin=b"".join(LINE % (page, page) for page in pages))
    c.must("submit", "tuesday", stdin=b"a\n")
    c.must("view", "create", "v", "monday")
    answers = []
    for node, path in enumerate(["keys?prefix=com,a)/", "cdx?url=a.com/*"]):
        connection = c.connect(node)
        connection.request("GET", f"/v1/tables/v/{path}", headers={"Authorization": f"Bearer {c.token}"})
        answers.append(connection.getresponse())
    if not control:
        c.must("view", "rm", "v")
        c.must("view", "create", "v", "tuesday")
    c.must("takedown", "add", "monday", "--prefix", "com,a)/secret")
    time.sleep(2)
    seen = []
    for answer in answers:
        assert answer.status == 200
        try:
            seen.append((b"secret" in answer.read(), True))
        except http.client.IncompleteRead as broken:
            seen.append((b"secret" in broken.partial, False))
    return any(gave for gave, _ in seen), f"(gave the key, ended well): {seen}"

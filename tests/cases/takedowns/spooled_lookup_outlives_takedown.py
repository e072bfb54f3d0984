"""Slow clients have begun to get answers of 3 MB, which are finished before they are sent: a look-up and a
CDX query. The sockets hold little, as on a slow link. The last key is then taken down, and two seconds later
they read on. In the control, the takedown hides none of the keys.

Neither may give that key, or seem to have ended well. A takedown of other keys must cost them nothing."""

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
    c.must("submit", "t", stdin=b"".join(LINE % (page, page) for page in pages))
    answers = []
    for node, path in enumerate(["keys?prefix=com,a)/", "cdx?url=a.com/*"]):
        connection = c.connect(node)
        connection.request("GET", f"/v1/tables/t/{path}", headers={"Authorization": f"Bearer {c.token}"})
        answers.append(connection.getresponse())
    c.must("takedown", "add", "t", "--prefix", "com,a)/other" if control else "com,a)/secret")
    time.sleep(2)
    seen = []
    for answer in answers:
        assert answer.status == 200
        try:
            seen.append((b"secret" in answer.read(), True))
        except http.client.IncompleteRead as broken:
            seen.append((b"secret" in broken.partial, False))
    return set(seen) != {(control, control)}, f"(gave the key, ended well): {seen}"

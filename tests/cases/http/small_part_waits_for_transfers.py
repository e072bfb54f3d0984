"""Two slow clients download a large table from a node of 64 MiB. A third reads a table of three keys, whole
and as part 0. A read of at most 4 MiB is a look-up, which never waits for transfers or slow clients. In the
control, nobody downloads."""

import time

from cases.rig.inputs import captures
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M")
    c.must("submit", "large", stdin=captures(200_000))
    c.must("submit", "small", stdin=b"a\nb\nc\n")
    slow = [c.connect(0) for _ in range(0 if control else 2)]
    for connection in slow:
        connection.request("GET", "/v1/tables/large/keys", None, {"Authorization": f"Bearer {c.token}"})
        assert connection.sock.recv(12) == b"HTTP/1.1 200"
    assert c.ask(0, "/v1/tables/small/keys?limit=9")[1] == b"a\nb\nc\n"
    seen = {}
    for path in ("keys", "parts/0"):
        began = time.monotonic()
        seen[path] = c.ask(0, f"/v1/tables/small/{path}")[0], round(time.monotonic() - began)
    return any(status != 200 for status, _ in seen.values()), f"status and seconds: {seen}"

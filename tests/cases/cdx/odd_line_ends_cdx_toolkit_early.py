"""One CDXJ line of 45,001 is cut short, as when an indexer was killed. A client pages through the host with
a filter, as cdx_toolkit's `iter` does: status 400 or an empty answer is the end, 404 an empty page, and any
other status an error. It must get every sound capture, or an error. In the control, the line is whole."""

import itertools

from cases.rig.inputs import captures
from cases.rig.local import LocalCluster


def show(control):
    line = b'org,example)/page/3/a 20200101000000 {"url": "https://example.org/page/3/a", "status": "404"}'
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin=captures(45_000) + (line if control else line[:60]) + b"\n")
    found = 0
    for page in itertools.count():
        path = f"/v1/tables/t/cdx?url=example.org/*&filter==status:200&output=json&page={page}"
        status, body, _ = c.ask(0, path)
        if status == 400 or (status, body) == (200, b""):
            return found != 45_000, f"{found} of 45000 captures, and then page {page} ends it: {body[:130]!r}"
        if status not in (200, 404):
            assert not control, body
            return False, f"the client reports status {status}"
        found += body.count(b"\n") if status == 200 else 0

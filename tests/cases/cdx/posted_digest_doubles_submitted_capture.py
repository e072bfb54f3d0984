"""One CDXJ file, whose digests start with `sha1:`, is both submitted and posted to /outback.

First into one table, and then into a nightly and a live table under a view. The control's digests are bare.
"""

import json

from cases.cdx._outback import DIGEST, query
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3)
    digest = DIGEST if control else f"sha1:{DIGEST}"
    fields = dict(url="http://example.org/", mime="text/html", status="200", digest=digest)
    line = f"org,example)/ 20200101000000 {json.dumps(fields | dict(offset='3', filename='a.warc.gz'))}\n"
    for table in ("t", "nightly"):
        cluster.must("submit", table, "-u", stdin=line.encode())
    for table in ("t", "live"):
        assert cluster.ask(0, f"/outback/{table}", "POST", line.encode())[0] == 200
    cluster.must("view", "create", "all", "nightly", "live")
    counts = {name: len(query(cluster, name, url="example.org")[1]) for name in ("t", "all")}
    return counts != {"t": 1, "all": 1}, f"how often the one capture is answered: {counts}"

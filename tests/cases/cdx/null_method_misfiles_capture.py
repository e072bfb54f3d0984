"""Posts a CDXJ line whose unused fields are null, as a dump of a database has them, and looks it up.

The control leaves those fields out.
"""

import json

from cases.cdx._outback import DIGEST, post, query
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3)
    fields = dict(url="http://example.org/", mime="text/html", status=200, digest=DIGEST, offset=3)
    unused = {} if control else dict.fromkeys(["method", "requestBody", "length"])
    status, said = post(cluster, f"- 20200101000000 {json.dumps(fields | unused | {'filename': 'a.warc'})}\n")
    if status == 400:
        return False, f"refused: {said}"
    _, found = query(cluster, url="example.org", fl="length,offset")
    keys = [line.split()[0] for line in cluster.keys("t")]
    return found != ["- 3"], f"the post gives {status} {said!r}, the look-up {found}; stored under {keys}"

"""Filters /outback by the very values that it answers.

A revisit's missing status is answered as 0, missing flags as a dash, and a digest without its `sha1:`.
The control stores each value as it is answered.
"""

import json

from cases.cdx._outback import DIGEST, cdx_line, must_post, query
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3)
    fields = dict(url="http://example.org/", mime="text/html", status="200", offset="3", filename="a.warc.gz")
    fields |= dict(digest=DIGEST, robotflags="-") if control else dict(digest=f"sha1:{DIGEST}")
    cluster.must("submit", "t", "-u", stdin=f"org,example)/ 20190101000000 {json.dumps(fields)}\n".encode())
    must_post(cluster, cdx_line("http://example.org/", mime="warc/revisit", status="0" if control else "-"))
    wrong = []
    for field in ("status", "robotflags", "digest"):
        asked = dict(url="example.org", fl=field)
        _, shown = query(cluster, **asked)
        for value in sorted(set(shown)):
            for sign in ("", "!"):
                wanted = [one for one in shown if (one == value) == (sign == "")]
                status, got = query(cluster, **asked, filter=f"{sign}{field}:{value}")
                if status == 200 and got != wanted:
                    wrong.append(f"{sign}{field}:{value[:6]} gives {len(got)} lines for {len(wanted)}")
    return bool(wrong), f"{len(wrong)} filters disagree with the answer: {wrong}"

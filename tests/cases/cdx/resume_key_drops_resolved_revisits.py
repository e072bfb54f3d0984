"""Searches as the `wayback` client does by default: 1,000 at a time, with revisits resolved.

A page was fetched once and then found unchanged on 2,999 days, and the search keeps status 200.
The control's limit is above the number of captures, so it needs no resume key.
"""

import time
from urllib.parse import urlencode

from cases.cdx._outback import cdx_line, must_post
from cases.rig.local import LocalCluster

URL = "http://example.org/robots.txt"


def show(control):
    cluster = LocalCluster(3)
    first, *days = (time.strftime("%Y%m%d%H%M%S", time.gmtime(86400 * day)) for day in range(15000, 18000))
    revisits = "".join(cdx_line(URL, day, "warc/revisit", "-") for day in days)
    must_post(cluster, cdx_line(URL, first) + revisits)
    asked = dict(url=URL, filter="statuscode:200", showResumeKey="true", resolveRevisits="true")
    asked["limit"] = "5000" if control else "1000"
    counts = []
    for _ in range(10):
        status, body, _ = cluster.ask(0, f"/v1/tables/t/cdx?{urlencode(asked)}")
        if status != 200:
            return False, f"refused with {status}"
        lines, _, key = body.decode().partition("\n\n")
        counts.append(len(lines.splitlines()))
        if not key:
            break
        asked["resumeKey"] = key.strip()
    return sum(counts) != 3000, f"the answers have {counts} of 3000 captures, and the last has no key"

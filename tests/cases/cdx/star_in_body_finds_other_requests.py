"""Posts the captures of two searches by POST, `q=*` and `q=cats`, and looks up the first by its body.

Only `url` may have a wildcard, so the other must not come. In the control, the first is `q=all`.
"""

import json

from cases.cdx._outback import must_post, query
from cases.rig.local import LocalCluster

URL = "http://example.org/search"


def show(control):
    cluster = LocalCluster(3)
    wanted = "q=all" if control else "q=*"
    for year, body in [(2020, wanted), (2021, "q=cats")]:
        fields = dict(url=URL, method="POST", requestBody=body, offset="1", filename=f"{year}.warc")
        must_post(cluster, f"- {year}0101000000 {json.dumps(fields)}\n")
    nearest = dict(sort="closest", closest="20220101000000", limit="1", fl="requestBody")
    status, found = query(cluster, url=URL, method="POST", requestBody=wanted, **nearest)
    return found != [wanted], f"the look-up of {wanted} gives {status} and the capture of {found}"

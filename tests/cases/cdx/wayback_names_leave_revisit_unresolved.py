"""Resolves a revisit in CDXJ lines whose fields have wayback's names, `mimetype` and `statuscode`, and keeps
status 200. Both captures must come. In the control, the lines have pywb's names.
"""

import json

from cases.cdx._outback import DIGEST, must_post
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3)
    names = ("mime", "status") if control else ("mimetype", "statuscode")
    for year, values in [(2020, ("text/html", "200")), (2021, ("warc/revisit", "-"))]:
        fields = dict(zip(names, values), url="http://example.org/", digest=DIGEST)
        must_post(cluster, f"- {year}0101000000 {json.dumps(fields)}\n")
    path = "/v1/tables/t/cdx?url=example.org&resolveRevisits=true&showResumeKey=true&filter=statuscode:200"
    status, body, _ = cluster.ask(0, path)
    return body.count(b" text/html 200 ") != 2, f"status {status}, {body!r}"

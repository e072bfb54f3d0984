"""Deletes one of two captures of a second, by the line that /outback answered, with `recanonicalize=0`.

Both were posted as CDXJ, as the manual advises for file names with spaces. The control's name has no space.
"""

import json

from cases.cdx._outback import DIGEST, must_post, post, query
from cases.rig.local import LocalCluster


def capture(url, status, offset, file):
    fields = dict(url=url, mime="text/html", status=status, digest=DIGEST, length="1043")
    return f"- 20200101000000 {json.dumps(fields | dict(offset=offset, filename=file))}\n"


def show(control):
    cluster = LocalCluster(3)
    unwanted = "test-crawl.warc.gz" if control else "test crawl.warc.gz"
    must_post(cluster, capture("http://example.org/", "301", "333", unwanted))
    must_post(cluster, capture("https://example.org/", "200", "9000", "kept.warc.gz"))
    _, (line,) = query(cluster, url="example.org", filter="status:301")
    status, said = post(cluster, line + "\n", "/delete?recanonicalize=0")
    _, left = query(cluster, url="example.org", fl="filename")
    return "kept.warc.gz" not in left, f"deleting {unwanted!r} gives {status} {said!r}, and leaves {left}"

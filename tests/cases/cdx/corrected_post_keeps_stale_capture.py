"""Indexes a WARC file again with a better indexer, and posts the line, as one mends an index in OutbackCDX.

Its key, time, file and offset are the same, and its length is now right. The control repeats one line.
"""

from cases.cdx._outback import cdx_line, must_post, post, query
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3)
    right = cdx_line("http://example.org/")
    must_post(cluster, right if control else right.replace(" 1043 ", " 100 "))
    status, said = post(cluster, right)
    _, found = query(cluster, url="example.org", fl="length,offset,filename")
    return status == 200 and found != ["1043 333 a.warc.gz"], f"the post gives {said!r}, the look-up {found}"

"""Moves an index with `submit -u`, and posts the lines that /outback then answers to /delete.

An old ARC file's timestamp has 12 digits, and a Java indexer gives a DNS record its host's key.
The control has 14 digits and no DNS record.
"""

from cases.cdx._outback import cdx_line, post, query
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3)
    time = "20000101120000" if control else "200001011200"
    lines = cdx_line("http://example.org/", time, key="org,example)/")
    other = "https://example.org/" if control else "dns:example.org"
    lines += cdx_line(other, key="org,example)/")
    cluster.must("submit", "t", "-u", stdin=lines.encode())
    _, answered = query(cluster, url="example.org")
    assert answered
    status, said = post(cluster, "\n".join(answered) + "\n", "/delete")
    left = [line.split()[1:3] for line in query(cluster, url="example.org")[1]]
    return status == 200 and bool(left), f"/delete gives {status} {said!r}; still answered: {left}"

"""Asks /outback for a whole domain, one of whose captures is on port 8080 of its main host.

In the control that port is a subdomain's.
"""

from cases.cdx._outback import cdx_line, must_post, query
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3)
    urls = {"http://example.org/", f"http://{'app' if control else 'www'}.example.org:8080/login"}
    must_post(cluster, "".join(map(cdx_line, urls)))
    status, found = query(cluster, url="example.org", matchType="domain", fl="url")
    return set(found) != urls, f"status {status}; left out: {sorted(urls - set(found))}"

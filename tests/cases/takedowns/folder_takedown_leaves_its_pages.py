"""Takes down `https://example.org/blog/*`, and looks for captures whose URL starts with that very text.

The control leaves out the folder's own page and its queries.
"""

from cases.cdx._outback import cdx_line, must_post, query
from cases.rig.local import LocalCluster

FOLDER = "https://example.org/blog/"


def show(control):
    cluster = LocalCluster(3)
    urls = [FOLDER + rest for rest in ["a", "b/?p=1"] + ([] if control else ["", "?p=7", "?author=2"])]
    must_post(cluster, "".join(map(cdx_line, urls)))
    status, _, said = cluster.attempt("takedown", "add", "t", "--url", FOLDER + "*")
    served = [url for url in urls if query(cluster, url=url) != (200, [])]
    return status == 0 and bool(served), f"exit {status}, {said!r}; still served: {served}"

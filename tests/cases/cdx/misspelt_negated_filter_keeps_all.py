"""Drops the 404s of a table of CDX lines, with a filter whose field is misspelt. That must get a 400.

In the control the same filter is not negated.
"""

from cases.cdx._outback import cdx_line, must_post
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3)
    must_post(cluster, "".join(cdx_line("http://example.org/", status=status) for status in ("200", "404")))
    saw = {}
    for route in ("/v1/tables/t/cdx", "/outback/t"):
        status, body, _ = cluster.ask(0, f"{route}?url=example.org&filter={'' if control else '!'}stauts:404")
        saw[route] = status, b" 404 " in body
    return any(status != 400 for status, _ in saw.values()), f"the status, and whether the 404 is kept: {saw}"

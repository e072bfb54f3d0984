"""Submits pywb's index of a site whose host has a sharp s, and then posts one new page of that site.

The old captures must still be found. In the control, the new page is of another site.
"""

from urllib.parse import urlencode

from cases.cdx._outback import cdx_line, must_post, query
from cases.rig.local import LocalCluster

OLD = "http://stra\u00dfe.example/old"


def show(control):
    cluster = LocalCluster(3)
    cluster.must("submit", "t", stdin=cdx_line(OLD, key="example,strasse)/old").encode())

    def count():
        status, body, _ = cluster.ask(0, f"/v1/tables/t/cdx?{urlencode({'url': OLD})}")
        assert status == 200, body
        return len(body.splitlines()), len(query(cluster, url=OLD)[1])

    assert count() == (1, 1)
    must_post(cluster, cdx_line("http://other.example/new" if control else OLD.replace("old", "new")))
    found = count()
    return found != (1, 1), f"/cdx and /outback gave one old capture each before the post, and {found} after"

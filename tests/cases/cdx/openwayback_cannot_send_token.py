"""Sends the XML query to the manual's address for OutbackCDX's clients, as OpenWayback does.

Its RemoteResourceIndex opens a bare java.net.URL, which sends neither the address's password nor a cookie,
and has no setting for either. It is enough if any address in that section of the manual works so, or if the
section sends OpenWayback through a proxy. The control sends the password, as curl does.
"""

import base64
import re
from urllib.parse import urlsplit

from cluster_fixture import REPOSITORY

from cases.cdx._outback import cdx_line, must_post
from cases.rig.local import LocalCluster

QUERY = "?q=type%3Aurlquery+url%3Ahttp%253A%252F%252Fexample.org%252F&count=10000&start_page=1"


def show(control):
    cluster = LocalCluster(3)
    must_post(cluster, cdx_line("http://example.org/"))
    manual = (REPOSITORY / "docs" / "appends.md").read_text()
    if re.search(r"OpenWayback.*proxy", manual, re.IGNORECASE):
        return False, "the manual puts a proxy in between"
    statuses = {}
    for text in re.findall(r"`(https?://[^`]*COLLECTION[^`]*)`", manual):
        address = urlsplit(text.replace("TOKEN", cluster.reader_token).replace("COLLECTION", "t"))
        password = base64.b64encode(f":{address.password}".encode()).decode()
        connection = cluster.connect(0)
        headers = {"Authorization": f"Basic {password}"} if control else {}
        connection.request("GET", address.path + QUERY, headers=headers)
        statuses[text] = connection.getresponse().status
    assert statuses, "the manual has no address"
    return 200 not in statuses.values(), f"the query gets {statuses}"

"""Sets pywb up as the manual says, and reads the index with what a visitor of that pywb gets to see.

pywb's page for any error but a 404 prints the settings of the collection, and its listings print a `cdx+`
address. So this takes each address that the manual has for pywb's settings, and tries the password in it.
The control takes the address of the manual's proxy, which has none.
"""

import re
from urllib.parse import urlsplit

from cluster_fixture import REPOSITORY

from cases.cdx._outback import cdx_line, must_post
from cases.rig.local import LocalCluster

PLACES = {"cdx.md": r"api_url: '(\S+)'", "appends.md": r"Give its clients `(\S+)`"}


def show(control):
    cluster = LocalCluster(3)
    must_post(cluster, cdx_line("http://example.org/"))
    leaks = []
    for page, pattern in ({"cdx.md": r"`api_url` starts with `(\S+)`"} if control else PLACES).items():
        for address in re.findall(pattern, (REPOSITORY / "docs" / page).read_text()):
            seen = urlsplit(address.replace("TOKEN", cluster.reader_token)).password
            if seen and cluster.ask(0, "/v1/tables/t/keys", token=seen)[0] == 200:
                leaks.append(f"{page}: {address[:36]}")
    return bool(leaks), f"settings whose text lets a visitor read the whole table: {leaks}"

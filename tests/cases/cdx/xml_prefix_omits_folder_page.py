"""Sends OpenWayback's prefix query for a folder, whose own page and its queries OutbackCDX lists.

The control asks without the last slash.
"""

from urllib.parse import quote_plus
from xml.etree import ElementTree

from cases.cdx._outback import cdx_line, must_post, query
from cases.rig.local import LocalCluster

URLS = {"http://example.org/blog/" + rest for rest in ("", "?p=7", "a")}


def show(control):
    cluster = LocalCluster(3)
    must_post(cluster, "".join(map(cdx_line, URLS)))
    prefix = "http://example.org/blog" + ("" if control else "/")
    status, (text,) = query(cluster, q=f"type:prefixquery url:{quote_plus(prefix)}")
    missed = sorted(URLS - {url.text for url in ElementTree.fromstring(text).iter("originalurl")})
    return bool(missed), f"status {status}; not listed under {prefix}: {missed}"

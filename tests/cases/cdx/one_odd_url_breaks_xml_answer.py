"""One of three posted captures has U+FFFF in its URL, which is sound UTF-8 but no character of XML. The
site's XML answer must still parse, with the other two. In the control that URL has U+FFFD."""

from urllib.parse import quote_plus
from xml.etree import ElementTree

from cases.cdx._outback import cdx_line, must_post, post, query
from cases.rig.local import LocalCluster

SITE = "http://example.org/"


def show(control):
    cluster = LocalCluster(3)
    must_post(cluster, cdx_line(SITE + "a") + cdx_line(SITE + "c"))
    posted = post(cluster, cdx_line(SITE + ("b\ufffd" if control else "b\uffff")))
    status, lines = query(cluster, q=f"type:prefixquery url:{quote_plus(SITE)}")
    try:
        urls = {url.text for url in ElementTree.fromstring("\n".join(lines)).iter("originalurl")}
    except ElementTree.ParseError as error:
        return True, f"the post gets {posted}; the query gets {status}, and its XML is {error}"
    return not {SITE + "a", SITE + "c"} <= urls, f"the answer lists {len(urls)} URLs"

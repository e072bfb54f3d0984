"""`a.org/index.php` is taken down, which names just that URL. The captures of `index.php?id=7` must stay,
also through the next night, those of POST requests too. In the control, another page is taken down."""

from cases.rig.local import LocalCluster

# With the keys that pywb's indexer gives.
LINES = b"""org,a)/index.php 20260101000000 {"url": "http://a.org/index.php"}
org,a)/index.php?__wb_method=post&id=7&q=x 20260101000000 {"url": "http://a.org/index.php?id=7", \
"method": "POST", "requestBody": "q=x"}
org,a)/index.php?id=7 20260101000000 {"url": "http://a.org/index.php?id=7"}
"""


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=LINES)
    c.must("takedown", "add", "t", "--url", "a.org/other.php" if control else "a.org/index.php")
    shown = c.must("cat", "t").count(b'index.php?id=7"')
    c.must("submit", "t", stdin=LINES)
    c.must("takedown", "lift", "t", "1")
    stored = c.must("cat", "t").count(b'index.php?id=7"')
    return shown != 2, f"of 2 captures of index.php?id=7, {shown} show, and the next night stores {stored}"

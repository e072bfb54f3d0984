"""Filters /outback by `~url:news`, which looks for text. One URL has U+0085, as the name Aland with its ring
has when it is read as Latin-1. And a posted body of two lines is filtered by `~requestBody:hello`.

In the control, neither has a character at which Java's dot stops.
"""

import json

from cases.cdx._outback import must_post, query
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3)
    name, body = ("\u00c5land", "t=hello world") if control else ("\u00c3\u0085land", "t=hello\nworld")
    page = dict(url=f"http://example.org/news/{name}", offset="1")
    form = dict(url="http://example.org/say", method="POST", requestBody=body, offset="2")
    must_post(cluster, "".join(f"- 20200101000000 {json.dumps(one)}\n" for one in (page, form)))
    wanted = {"~url:news": (200, ["1"]), "~!url:news": (200, ["2"]), "~requestBody:hello": (200, ["2"])}
    found = {text: query(cluster, url="example.org/*", filter=text, fl="offset") for text in wanted}
    return found != wanted, f"the offsets are {found}, and should be {wanted}"

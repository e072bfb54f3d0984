"""A home page has 20,000 captures. The first, a redirect, has no body. So has a late one with status 200,
and the last capture is a revisit of that digest. It must take the status of the first, whichever page or
resume key the query starts at. In the control the page has 2,000 captures."""

import json

from cases.rig.local import LocalCluster


def capture(number, digest, status="200", mime="text/html"):
    return f"org,a)/ {20200101000000 + number} http://a.org/ {mime} {status} {digest} - - 9 {number} a.gz\n"


def show(control):
    c = LocalCluster(3)
    count = 2_000 if control else 20_000
    lines = [capture(0, "EMPTY", "301")] + [capture(number, f"{number:032}") for number in range(1, count)]
    lines += [capture(count, "EMPTY"), capture(count + 1, "EMPTY", "-", "warc/revisit")]
    c.must("submit", "t", stdin="".join(lines).encode())
    status, body, _ = c.ask(0, "/v1/tables/t/cdx?url=a.org/&resolveRevisits=true&output=json")
    assert status == 200, body
    revisit = json.loads(body.splitlines()[-1])
    return revisit["status"] != "301", f"the revisit is {revisit}"

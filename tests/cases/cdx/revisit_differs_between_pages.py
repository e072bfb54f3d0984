"""Every thousandth page of a site has no body, so these share a digest. The first is a redirect, the others
have status 200, and the last has a revisit. A query with `resolveRevisits` and a filter on the status must
give the same captures in one piece and by pages. In the control the redirect has a digest of its own."""

import json

from cases.rig.local import LocalCluster

PAGES = 40_000


def capture(page, digest, status="200", mime="text/html", year=2020):
    fields = f"http://a.org/{page:05} {mime} {status} {digest} - - 9 {page} {year}.gz"
    return f"org,a)/{page:05} {year}0101000000 {fields}\n"


def show(control):
    c = LocalCluster(3)
    lines = [capture(0, "OTHER" if control else "EMPTY", "301")]
    lines += [capture(page, f"D{page}" if page % 1000 else "EMPTY") for page in range(1, PAGES + 1)]
    lines.append(capture(PAGES, "EMPTY", "-", "warc/revisit", 2021))
    c.must("submit", "t", stdin="".join(lines).encode())

    def get(more):
        path = "/v1/tables/t/cdx?url=a.org/*&resolveRevisits=true&filter=status:200"
        status, body, _ = c.ask(0, path + more)
        assert status == 200, body
        return body.decode().splitlines()

    pages = json.loads(get("&showNumPages=true")[0])["pages"]
    whole = {" ".join(line.split()[:5]) for line in get("")}
    paged = {" ".join(line.split()[:5]) for page in range(pages) for line in get(f"&page={page}")}
    return whole != paged, f"one query gives {len(whole)} captures, and its pages also {paged - whole}"

"""A view joins a night's CDXJ lines, which have `languages`, and a collection that is posted to. One CDX line
is posted. Queries for that rightly spelt field must still be answered. In the control, the post is CDXJ."""

from cases.rig.local import LocalCluster

LINE = 'org,a)/{0:05} 20260101000000 {{"url": "http://a.org/{0:05}", "status": "200", "languages": "eng"}}\n'
QUERIES = (
    "/v1/tables/all/cdx?url=a.org/*&fl=url,languages&output=json",
    "/v1/tables/all/cdx?url=a.org/0900*&fl=url,languages",
    "/v1/tables/all/cdx?url=a.org/0900*&filter=!languages:deu",
    "/outback/all?url=a.org/0900*&fl=url,languages",
)


def show(control):
    c = LocalCluster(3)
    c.must("submit", "nightly", stdin="".join(map(LINE.format, range(10_000))).encode())
    rest = '{"url": "http://a.org/09000"}' if control else "http://a.org/09000 text/html 200 A - - 9 0 a.gz"
    assert c.ask(0, "/outback/live", "POST", f"- 20270101000000 {rest}\n")[0] == 200
    c.must("view", "create", "all", "nightly", "live")
    answers = [c.ask(0, query)[:2] for query in QUERIES]
    seen = [(status, body.count(b"\n") if status == 200 else body[:60]) for status, body in answers]
    return seen != [(200, 10_001)] + 3 * [(200, 11)], f"statuses and lines: {seen}"

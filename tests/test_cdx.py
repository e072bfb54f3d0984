"""The CDX server."""

import gzip
import json
import random
from datetime import datetime, timedelta
from urllib.parse import urlencode

import pytest
from http_client import Api
from sorted_keys import submit

CAPTURES = [
    ("org,example)/", "20100615000000", "text/html", "200"),
    ("org,example)/", "20131231235959", "text/html", "302"),
    ("org,example)/", "20140101000000", "text/html", "200"),
    ("org,example)/", "20141231235959", "text/html", "502"),
    ("org,example)/", "20200101000000", "warc/revisit", "-"),
    ("org,example)/a", "20140101000000", "text/html", "200"),
    ("org,example)/a/b.php", "20140101000000", "text/plain", "404"),
    ("org,example)/a?x=1&y=2", "20150101000000", "image/png", "200"),
    ("org,example)/ab", "20140101000000", "text/html", "200"),
    ("org,example,sub)/", "20140101000000", "text/html", "200"),
    ("org,example-other)/", "20140101000000", "text/html", "200"),
    ("org,examples)/", "20140101000000", "text/html", "200"),
]
NAMES = ["url", "mime", "status", "digest", "redirect", "robotflags", "length", "offset", "filename"]


def columns(number):
    return ["http://x/", *CAPTURES[number][2:], f"D{number}", "-", "-", "10", "20", "a.warc.gz"]


def line(kind, number):
    rest = " ".join(columns(number)) if kind == "cdx" else json.dumps(dict(zip(NAMES, columns(number))))
    return f"{CAPTURES[number][0]} {CAPTURES[number][1]} {rest}"


@pytest.fixture(scope="module")
def api(shared_cluster):
    for kind in ["cdx", "cdxj"]:
        submit(shared_cluster, kind, keys=[line(kind, number).encode() for number in range(len(CAPTURES))])
    return Api(shared_cluster, node=1)


def search(api, table, query):
    return api.get(f"/v1/tables/{table}/cdx?{query}").decode(errors="replace").splitlines()


@pytest.mark.parametrize("kind", ["cdx", "cdxj"])
@pytest.mark.parametrize(
    "query, found",
    [
        ("url=example.org", [0, 1, 2, 3, 4]),
        ("url=HTTPS://www.Example.org:443/A/%3Fy=2%26x=1", [7]),
        ("url=absent.org", []),
        ("url=example.org/a", [5]),
        ("url=example.org/a*", [5, 6, 7, 8]),
        ("url=example.org/a/*", [6]),
        ("url=example.org/a%3F&matchType=prefix", [7]),
        ("url=example.org/a&matchType=host", range(9)),
        ("url=*.example.org", range(10)),
        ("url=example.org/a&matchType=domain&limit=2", [0, 1]),
        ("url=example.org&from=2014&to=2014", [2, 3]),
        ("url=example.org&to=20140101000000", [0, 1, 2]),
        ("url=example.org&from=2015&to=2014", []),
        ("url=example.org/*&from=2015", [4, 7]),
        ("url=example.org&sort=reverse", [4, 3, 2, 1, 0]),
        ("url=*.example.org&reverse=true&limit=2", [9, 8]),
        ("url=example.org&sort=closest&closest=20140101000000", [2, 1, 3, 0, 4]),
        ("url=example.org&closest=2014&limit=2", [3, 2]),
        ("url=example.org&closest=now&limit=1", [4]),
        ("url=example.org&closest=&sort=closest&matchType=exact", [0, 1, 2, 3, 4]),
        ("url=example.org/*&filter=mime:plain", [6]),
        ("url=example.org/*&filter==mime:text/html&filter=!=status:200", [1, 3]),
        ("url=example.org/*&filter=~urlkey:.*\\.php$", [6]),
        ("url=example.org/*&filter=!~mime:text", [4, 7]),
        ("url=example.org/*&filter=urlkey:)/a?x", [7]),
        ("url=example.org&filter=!statuscode:(500|502|504)", [0, 1, 2, 4]),
        ("url=example.org&filter=statuscode:20", []),
        ("url=example.org/*&filter=png", [7]),
        ("url=example.org/*&collapse=urlkey", [0, 5, 6, 7, 8]),
        ("url=example.org&collapse=timestamp:3", [0, 4]),
        ("url=example.org/*&collapseTime=4&limit=6", [0, 1, 2, 4, 5, 6]),
        ("url=example.org&from=2013&collapseTime=2", [1, 2]),  # the 200 is better than the earlier 302
        ("url=example.org/*&collapse=urlkey&collapse=mime", [0, 6, 7, 8]),
        ("url=example.org/*&filter=~mimetype:plain", [6]),
        ("url=example.org/*&filter=~mimetype:t.xt", []),
        ("url=example.org/*&filter=~!urlkey:)/a", range(5)),
        ("url=example.org/*&filter=~mime:plain", []),
        ("url=example.org&limit=-1", [4]),
        ("url=example.org&limit=-2&filter=mime:html&fastLatest=true", [2, 3]),
        ("url=example.org&limit=-9&resolveRevisits=false", range(5)),
        ("url=example.org&page=0&limit=2", [0, 1]),
        ("url=absent.org&page=0", []),
        ("url=example.org/a&alt_url=http://example.org/a?y=2&x=1&closest=2015&limit=100", [7]),
        ("url=example.org/a&alt_url=http://example.org/a?y=2&x=1", [7]),
        ("url=example.org/a&alt_url=http://example.org/a?closest=1&limit=2&closest=", []),
        ("url=example.org/a&alt_url=&closest=&sort=closest&matchType=prefix", [5, 6, 7, 8]),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_queries(api, kind, query, found):
    assert search(api, kind, query) == [line(kind, number) for number in found]


@pytest.mark.parametrize(
    "query", ["", "&showNumPages=true", "&page=0", "&limit=3&showResumeKey=true", "&collapse=urlkey"]
)
def test_every_node_gives_the_same_answer(api, shared_cluster, query):
    answers = [
        Api(shared_cluster, node).get(f"/v1/tables/cdxj/cdx?url=*.example.org{query}")
        for node in range(shared_cluster.nodes)
    ]
    assert answers[0] and all(answer == answers[0] for answer in answers)


@pytest.mark.parametrize("kind", ["cdx", "cdxj"])
def test_output(api, kind):
    fields = {"urlkey": "org,example)/a", "timestamp": "20140101000000"}
    rest = dict(zip(NAMES, columns(5)))
    query = "url=example.org/a&"
    assert list(map(json.loads, search(api, kind, query + "output=json"))) == [fields | rest]
    assert search(api, kind, query + "output=text") == [line("cdx", 5)]
    *start, text = search(api, kind, query + "output=cdxj")[0].split(" ", 2)
    assert start == list(fields.values()) and json.loads(text) == rest
    assert search(api, kind, query + "fl=statuscode,absent,timestamp") == ["200 - 20140101000000"]
    assert search(api, kind, query + "fl=mime,absent&output=json") == ['{"mime":"text/html"}']
    response = api.open("GET", f"/v1/tables/{kind}/cdx?{query}gzip=true")
    assert response.headers["Content-Encoding"] == "gzip"
    assert gzip.decompress(response.read()).decode() == line(kind, 5) + "\n"


@pytest.mark.parametrize(
    "query, named",
    [
        ("page=1", "no page 1"),
        ("page=0&pageSize=0", "pageSize"),
        ("page=0&showResumeKey=true", "not both"),
        ("resumeKey=org%2Cexample", "resumeKey"),
        ("resumeKey=00&sort=reverse", "order"),
        ("showDupeCount=true", "showDupeCount"),
        ("closest=2014&alt_url=http://example.org/", "after alt_url"),
        ("matchType=fuzzy", "fuzzy"),
        ("from=2014-01", "from"),
        ("closest=yesterday", "closest"),
        ("sort=closest", "closest"),
        ("sort=best", "best"),
        ("sort=reverse&closest=2014", "not both"),
        ("limit=--1", "limit"),
        ("fl=url,original", "twice"),
        ("output=link", "link"),
        ("filter=~url:(", "regular expression"),
        ("filter=~mimetype:text/.*", "Leave out the ~"),
        ("filter=~!mime:^text", "Leave out the ~"),
        ("filter=~urlkey:a|b&showResumeKey=true&limit=1", "Leave out the ~"),
        ("filter=4:200", "number"),
        ("collapse=timestamp:x", "collapse"),
        ("url=example.com", "twice"),
    ],
)
def test_no_parameter_is_ignored(api, query, named):
    status = 422 if query.startswith("page=0") else 400
    assert named in api.get(f"/v1/tables/cdx/cdx?url=example.org&{query}", status=status)["error"]


def test_a_url_is_needed(api):
    assert "url" in api.get("/v1/tables/cdx/cdx", status=400)["error"]


def test_more_captures_of_one_url_than_are_sorted_at_once(api, shared_cluster):
    rng = random.Random(1)
    times = [datetime(2000, 1, 1) + timedelta(seconds=rng.randrange(10**9)) for _ in range(40_000)]
    times = sorted(times + times[:100])
    lines = {time: f"org,example)/ {time:%Y%m%d%H%M%S} {'x' * 100}" for time in times}
    submit(shared_cluster, "cdx-many", keys=[lines[time].encode() for time in times])
    assert search(api, "cdx-many", "url=example.org&sort=reverse") == [lines[time] for time in times[::-1]]
    nearest = [lines[time] for time in sorted(times, key=lambda time: abs(time - datetime(2016, 2, 29)))]
    for limit in [3, 30_000]:
        found = search(api, "cdx-many", f"url=example.org&closest=20160229000000&limit={limit}")
        assert found == nearest[:limit]


def test_lines_that_are_no_captures_and_patterns_that_run_away(api, shared_cluster):
    rests = [b"", b"{", b'{"a":' * 100_000, b"\xff words", b'{"url": "a\\nb", "urlkey": 1}', b"a" * 5_000]
    submit(shared_cluster, "cdx-odd", keys=[b"org,example)/ 2%d %s" % pair for pair in enumerate(rests)])
    found = list(map(json.loads, search(api, "cdx-odd", "url=example.org&output=json&closest=1")))
    assert [capture["urlkey"] for capture in found] == ["org,example)/"] * len(rests)
    assert len(search(api, "cdx-odd", "url=example.org&output=text")) == len(rests)
    query = urlencode({"url": "example.org", "filter": "~rest:(a*)*(a*)*\\1b"})
    assert "too long" in api.get(f"/v1/tables/cdx-odd/cdx?{query}", status=400)["error"]


@pytest.mark.parametrize(
    "path", ["?" + "cfid=" * 3_000, "?" + "&sid=" * 3_000, "/(" * 7_000, "%25" + "25" * 7_000], ids=len
)
def test_long_and_repetitive_urls(api, path):
    assert search(api, "cdx", urlencode({"url": "absent.org/" + path})) == []


def test_revisits_are_resolved(api, shared_cluster):
    lines = [
        "org,example)/ 2010 http://x/ warc/revisit - A - - 5 6 early.gz",
        "org,example)/ 2011 http://x/ text/html 200 A - - 10 20 a.gz",
        "org,example)/ 2012 http://x/ text/plain 404 B - - 11 21 b.gz",
        "org,example)/ 2013 http://x/ warc/revisit - A - - 7 8 late.gz",
    ]
    submit(shared_cluster, "cdx-revisits", keys=[text.encode() for text in lines])
    resolved = [text + " - - -" for text in lines[:3]]
    resolved.append("org,example)/ 2013 http://x/ text/html 200 A - - 7 8 late.gz 10 20 a.gz")
    assert search(api, "cdx-revisits", "url=example.org&resolveRevisits=true") == resolved
    assert search(api, "cdx-revisits", "url=example.org&resolveRevisits=true&sort=reverse") == resolved[::-1]


@pytest.mark.parametrize("kind", ["cdx", "cdxj"])
def test_the_wayback_client_gets_its_seven_columns(api, kind):
    query = "url=example.org/*&limit=1000&showResumeKey=true&resolveRevisits=true&filter=~urlkey:b.p"
    assert search(api, kind, query) == ["org,example)/a/b.php 20140101000000 http://x/ text/plain 404 D6 10"]


@pytest.mark.parametrize("options", ["", "&collapse=digest", "&collapseTime=4", "&filter=status:200"])
@pytest.mark.parametrize("limit", [1, 2, 7])
def test_resume_keys_lose_and_repeat_nothing(api, shared_cluster, options, limit):
    """Even among captures of one second, and among equal lines."""
    rng = random.Random(1)
    starts = [f"org,example)/{path} {year}" for path in ["", "a b", "x" * 2000] for year in [2014, 2015]]
    lines = [f"{rng.choice(starts)} u m {rng.choice([200, 301])} {rng.choice('AB')} 9" for _ in range(40)]
    table = f"cdx-resumed-{limit}-{len(options)}"
    submit(shared_cluster, table, keys=[text.encode() for text in lines])
    query = "url=example.org/*&output=text" + options
    found, key = [], ""
    while key is not None:
        answer = search(api, table, f"{query}&limit={limit}&showResumeKey=true&resumeKey={key}")
        key = answer[-1] if "" in answer else None
        assert len(answer) == limit + 2 if key else 0 < len(answer) <= limit
        found += answer[:limit]
    assert found == search(api, table, query)
    assert options or found == sorted(lines)


def test_pages_cover_the_captures_once(make_cluster):
    """Over several ranges, through deltas, with a node down, and with a key whose copies fill a page."""
    cluster = make_cluster()
    rng = random.Random(1)

    def captures(host, count):
        return [f"org,{host})/{rng.randbytes(40).hex()} 2014 u text/html 200 D 9" for _ in range(count)]

    wanted = captures("example", 30_000) + ["org,example)/8 2014 u image/png 200 D 9"] * 4000
    others = captures("a", 7001) + captures("z", 5003)
    submit(cluster, "t", "--mirror", "before-commit", keys=[text.encode() for text in wanted + others])
    added = captures("example", 100)
    cluster.run("merge", "t", "--remove-prefix", "org,example)/00", stdin="\n".join(added).encode())
    wanted = sorted(text for text in wanted + added if not text.startswith("org,example)/00"))
    cluster.kill("n3" if cluster.leader() != "n3" else "n2")
    api = Api(cluster)
    path = "/v1/tables/t/cdx?url=example.org/*"
    assert api.get(f"{path}&showNumPages=true") == {"pages": 3, "pageSize": 5, "blocks": 12}
    assert api.get("/v1/tables/t/cdx?url=absent.org/*&showNumPages=true")["pages"] == 0
    assert api.get("/v1/tables/t/cdx?url=zz.org/*&showNumPages=true")["pages"] == 0
    for order, lines in [("regular", wanted), ("reverse", wanted[::-1])]:
        pages = [search(api, "t", f"url=example.org/*&pageSize=1&page={at}&sort={order}") for at in range(12)]
        assert sum(pages, []) == lines
    api.get(f"{path}&page=3", status=400)

    # cdx_toolkit stops at a 400 or an empty answer, and goes on after a 404.
    png = f"{path}&output=json&filter=mime:png"
    assert "page 0" in api.get(f"{png}&page=0&pageSize=1", status=404)["error"]
    assert api.get(f"{png}&page=11&pageSize=1") == b""
    api.get("/v1/tables/absent/cdx?url=example.org&page=1", status=410)

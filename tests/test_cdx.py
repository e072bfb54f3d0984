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
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_queries(api, kind, query, found):
    assert search(api, kind, query) == [line(kind, number) for number in found]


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
        ("page=0", "page"),
        ("showNumPages=true", "showNumPages"),
        ("resolveRevisits=true", "resolveRevisits"),
        ("matchType=fuzzy", "fuzzy"),
        ("from=2014-01", "from"),
        ("closest=yesterday", "closest"),
        ("sort=closest", "closest"),
        ("sort=best", "best"),
        ("sort=reverse&closest=2014", "not both"),
        ("limit=-1", "limit"),
        ("fl=url,original", "twice"),
        ("output=link", "link"),
        ("filter=~url:(", "regular expression"),
        ("filter=4:200", "number"),
        ("collapse=timestamp:x", "collapse"),
        ("url=example.com", "twice"),
    ],
)
def test_no_parameter_is_ignored(api, query, named):
    assert named in api.get(f"/v1/tables/cdx/cdx?url=example.org&{query}", status=400)["error"]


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

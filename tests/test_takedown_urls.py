"""`takedown add --url` makes the prefixes itself, and says how many keys they hide."""

import random

import pytest
from http_client import Api
from sorted_keys import submit

KEYS = [
    "de,strasse)/",
    "de,xn--strae-oqa)/",
    "org,example)/",
    "org,example)/a",
    "org,example)/a/b",
    "org,example)/ab",
    "org,example,sub)/",
    "org,example,sub:81)/",
    "org,example-other)/",
    "org,example:8080)/a",
    "org,example:8081)/",
    "org,examples)/",
]
LINES = [f"{key} 2014 u m 200 D 9\n".encode() for key in KEYS]


@pytest.fixture
def table(shared_cluster, request):
    name = f"urls-{abs(hash(request.node.name))}"
    submit(shared_cluster, name, keys=[line[:-1] for line in LINES])
    return name


@pytest.mark.parametrize(
    "patterns, hidden",
    [
        (["HTTPS://www.Example.org:443/A"], [3]),
        (["example.org"], [2]),
        (["example.org/a*"], [3, 4, 5]),
        (["example.org/a/*"], [3, 4]),
        (["example.org/*", "example.org/a"], [2, 3, 4, 5, 9, 10]),
        (["http://example.org*"], [2, 3, 4, 5, 9, 10]),
        (["example.org:8080/*"], [9]),
        (["*.example.org"], [2, 3, 4, 5, 6, 7, 9, 10]),
        (["*.www.example.org"], [2, 3, 4, 5, 9, 10]),
        (["*.sub.example.org/*", "straße.de/"], [0, 1, 6, 7]),
    ],
)
@pytest.mark.parametrize("over_http", [False, True])
def test_patterns(shared_cluster, table, patterns, hidden, over_http):
    if over_http:
        path = f"/v1/tables/{table}/takedowns"
        added = Api(shared_cluster).call("POST", path, {"urls": patterns}, status=201)
        assert added["hidden_keys"] == len(hidden)
    else:
        done = shared_cluster.run("takedown", "add", table, *(f"--url={pattern}" for pattern in patterns))
        assert done.stdout == b"1\n" and b"hide %d key" % len(hidden) in done.stderr
    shown = [line for at, line in enumerate(LINES) if at not in hidden]
    assert shared_cluster.run("cat", table).stdout == b"".join(shown)


def test_mistakes_are_named(shared_cluster, table):
    for pattern in ["*", "*.", "*.example.org/a", "http://*.example.org", "ex*.org/"]:
        done = shared_cluster.run("takedown", "add", table, "--url", pattern, check=False)
        assert done.returncode == 2 and b"no pattern of URLs" in done.stderr, pattern
    said = shared_cluster.run("takedown", "add", table, "--prefix", "http://example.org/").stderr
    assert b"hide 0 keys" in said and b"--url" in said


def test_a_pattern_that_would_hide_more_than_it_names_is_refused(shared_cluster, table):
    paths = ["#!/a/*", "#!/a", "a#*", ".*", "a?z=1&b=*"]
    for pattern in ["*.www1.org", "www.org/*", *(f"example.org/{path}" for path in paths)]:
        done = shared_cluster.run("takedown", "add", table, "--url", pattern, check=False)
        assert done.returncode == 2 and b"--keys" in done.stderr, pattern
    assert shared_cluster.run("cat", table).stdout == b"".join(LINES)


def test_a_numbered_www_hides_no_neighbours_under_a_suffix_of_two_labels(shared_cluster):
    lines = [b"uk,co,bbc)/ 2014 u m 200 D 9", b"uk,co,www4711,a)/ 2014 u m 200 D 9"]
    submit(shared_cluster, "co-uk", keys=lines)
    shared_cluster.run("takedown", "add", "co-uk", "--url", "*.www4711.co.uk")
    assert shared_cluster.run("cat", "co-uk").stdout.splitlines() == lines[:1]


def posts(rng, count):
    """{line: its URL}, for captures of a few forms, some of whose URLs have a query."""
    lines = {}
    for _ in range(count):
        path, query = f"/f{rng.randrange(8)}", rng.choice(["", "id=7", "id=70", "id=7&z=1"])
        body = [f"{rng.choice(['__a', 'b', 'q'])}={rng.randrange(10**9)}", "__wb_method=post"]
        key = "&".join(sorted(body + query.split("&") * bool(query)))
        url = f"http://a.org{path}?{query}".rstrip("?")
        line = rng.choice(["{} 2014 {} m 200 D 9", '{} 2014 {{"url": "{}"}}'])
        lines[line.format(f"org,a){path}?{key}", url).encode()] = url
    return lines


def test_a_urls_posts_are_hidden_on_every_route_and_left_out_by_later_nights(make_cluster, tmp_path):
    (root := tmp_path / "files").mkdir()
    cluster = make_cluster(options=["--input-root", root, "--output-root", root])
    rng = random.Random(1)
    urls = posts(rng, 20_000)
    taken = ["http://a.org/f1", "http://a.org/f3?id=7", "http://a.org/f7?id=70"]
    (root / "0").write_bytes(b"\n".join(urls))
    cluster.run("submit", "t", root / "0", "--part-size", "100K")
    cluster.run("view", "create", "v", "t")

    def shown():
        return sorted(line for line, url in urls.items() if url not in taken)

    def read(*words):
        return cluster.run(*words).stdout.splitlines()

    api = Api(cluster, 1)
    added = api.call("POST", "/v1/tables/t/takedowns", {"urls": taken}, status=201)
    assert added["hidden_keys"] == len(urls) - len(shown()) > 1000
    for name in "tv":
        assert read("cat", name) == shown() == api.get(f"/v1/tables/{name}/cdx?url=a.org/*").splitlines()
        for prefix in "org,a)/f3", "org,a)/f3?__wb_method=post&id", "org,a)/f1?__a=5":
            wanted = [line for line in shown() if line.startswith(prefix.encode())]
            assert read("cat", name, "--prefix", prefix) == wanted
        cluster.run("export", name, root / name, "--shared", "--parts=5", "--format", "text")
        parts = sorted((root / name).glob("part*"))
        assert b"".join(part.read_bytes() for part in parts).splitlines() == shown()

    cluster.run("backup", "t", root / "backup")
    cluster.run("restore", "restored", root / "backup")
    assert read("cat", "restored") == shown()
    cluster.run("takedown", "lift", "restored", "1")
    assert read("cat", "restored") == sorted(urls)

    before = set(shown())
    (root / "1").write_bytes(b"\n".join(more := posts(rng, 500)))
    urls |= more
    cluster.run("submit", "t", root / "0", root / "1")
    assert read("diff", "t@1", "t")[:-1] == [b"+\t" + line for line in shown() if line not in before]
    assert read("cat", "t") == shown() and api.get("/v1/tables/t")["keys"] == len(shown())
    cluster.run("submit", "t", root / "0", root / "1", "--from-scratch")
    assert read("cat", "t") == shown() and api.get("/v1/tables/t")["keys"] == len(shown())

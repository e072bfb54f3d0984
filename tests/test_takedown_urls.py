"""`takedown add --url` makes the prefixes itself, and says how many keys they hide."""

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

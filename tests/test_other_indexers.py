"""Look-ups and takedowns by URL cover the keys that Browsertrix gives it, beside pywb's."""

import json
from urllib.parse import urlencode

import pytest
from http_client import Api
from sorted_keys import read, submit

# Each URL, with its keys by warcio.js 2.4.12, by warcio.js 2.2.1 and by pywb. The first two are their output.
PAGES = {
    "https://example.org/people/j-doe/": ["/people/j-doe/", "/people/j-doe/", "/people/j-doe"],
    "https://www.example.org/wiki/Doe%27s_x": ["/wiki/doe%27s_x", "/wiki/doe%27s_x", "/wiki/doe's_x"],
    "https://example.org/find?q=a/b%20c&a": ["/find?a&q=a/b%20c", "/find?a&q=a%2Fb+c", "/find?a&q=a/b%20c"],
    "https://example.org/%7E//x/?a1=2&a=1": ["/%7e//x/?a1=2&a=1", "/%7e//x/?a=1&a1=2", "/~/x?a=1&a1=2"],
}
NEIGHBOURS = ["/people/j-doe-2/", "/people/j-doe/cv", "/wiki/doe%27s_xs", "/find?a&q=a%2fc", "/~/x"]


def capture(path, year, url):
    return f"org,example){path} {year}0101000000 {json.dumps({'url': url})}".encode()


def captures(url):
    """In the order of their times, which is not that of their keys."""
    return [capture(path, 2000 + at, url) for at, path in enumerate(PAGES[url] * 2)]


OTHERS = sorted(capture(path, 2000, "https://example.org" + path) for path in NEIGHBOURS)
LINES = sorted(OTHERS + [line for url in PAGES for line in captures(url)])


@pytest.fixture
def table(shared_cluster, tmp_path):
    submit(shared_cluster, tmp_path.name, keys=LINES)
    return tmp_path.name


def test_a_url_finds_its_captures_under_every_key_in_the_order_of_their_times(shared_cluster, table):
    def found(url, path=f"/v1/tables/{table}/cdx", **parameters):
        return Api(shared_cluster).get(f"{path}?{urlencode({'url': url, **parameters})}").splitlines()

    for url in PAGES:
        due = captures(url)
        assert found(url) == found(url.partition("://")[2]) == due
        assert found(url, limit=-2) == due[-2:] and found(url, limit=2, **{"from": 2001}) == due[1:3]
        assert found(url, sort="reverse") == due[::-1] and found(url, closest="20030102", limit=1) == [due[3]]
        assert found(url, page=0) == sorted(due)
        assert found(url, f"/outback/{table}", fl="timestamp") == [line.split()[1] for line in due]
        *first, _, key = found(url, showResumeKey="true", limit=4, fl="timestamp")
        rest = found(url, resumeKey=key.decode(), fl="timestamp")
        assert first + rest == [line.split()[1] for line in sorted(due)]
    assert len(found("example.org/wiki/Doe%27s*")) == 7


@pytest.mark.parametrize("url", PAGES)
def test_a_takedown_hides_them_all_and_no_neighbour(shared_cluster, table, url):
    shared_cluster.run("takedown", "add", table, "--url", url)
    left = sorted({*LINES} - {*captures(url)})
    assert read(shared_cluster, table) == left
    assert read(shared_cluster, table, "--prefix", "org,example)" + PAGES[url][1] + " ") == []
    assert submit(shared_cluster, table, keys=LINES)["keys"] == len(left)


@pytest.mark.parametrize("url, count", [("example.org/a", 2), ("example.org/a*", 3), ("*.example.org", 4)])
def test_so_are_the_text_and_the_screenshot_of_a_page(shared_cluster, tmp_path, url, count):
    urls = ["text:https://example.org/a/", "view:https://www.example.org/A", "text:https://example.org/ab"]
    urls += ["pageinfo:https://sub.example.org/", "text:https://example.org.uk/a", "uuid:1"]
    lines = [f"urn:{one} 20260101000000 {json.dumps({'url': f'urn:{one}'})}".encode() for one in urls]
    submit(shared_cluster, name := tmp_path.name, keys=lines)
    path = f"/v1/tables/{name}/cdx?url=urn:{urls[0]}"
    assert Api(shared_cluster).get(path) == lines[0] + b"\n"
    shared_cluster.run("takedown", "add", name, "--url", url)
    assert read(shared_cluster, name) == sorted(lines[count:]) and Api(shared_cluster).get(path) == b""
    assert submit(shared_cluster, name, keys=lines)["keys"] == len(lines) - count


def test_a_pattern_or_another_spelling_hides_them_too_but_a_prefix_is_just_its_bytes(shared_cluster, table):
    shared_cluster.run("takedown", "add", table, "--prefix", "org,example)/people/j-doe ")
    assert len(read(shared_cluster, table)) == len(LINES) - 2
    said = shared_cluster.run("takedown", "add", table, "--url", "example.org/people/j-doe").stderr
    assert b"hide 6 keys" in said
    shared_cluster.run("takedown", "add", table, "--url", "example.org/wiki/Doe's*")
    assert not [line for line in read(shared_cluster, table) if b"j-doe/ " in line or b"wiki" in line]

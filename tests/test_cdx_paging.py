"""Pages and resume keys must give the captures of one long query."""

import random

import pytest
from http_client import Api
from sorted_keys import submit
from test_cdx import search
from test_cdx_seeks import BUSY, OPTIONS, captures

FIELDS = "urlkey,timestamp,url,mime,status,digest"


def with_revisits(rng, lines):
    """The originals of some are few and far between, and some have none."""

    def change(line):
        key, time, url, _, status, digest, length = line.split(b" ")
        rare = b"R%d" % rng.randrange(200)
        mime, digest = rng.choices([(b"m", digest), (b"m", rare), (b"warc/revisit", rare)], [95, 1, 4])[0]
        return b" ".join([key, time, url, mime, status, digest, length])

    changed = {line: change(line) for line in lines}
    return [changed[line] for line in lines]


def paged(api, table, query):
    query += "&pageSize=1"
    pages = api.get(f"/v1/tables/{table}/cdx?{query}&showNumPages=true")["pages"]
    assert pages > 1
    return [line for page in range(pages) for line in search(api, table, f"{query}&page={page}")]


def resumed(api, table, query, limit):
    lines: list[str] = []
    key = ""
    while True:
        answer = search(api, table, f"{query}&limit={limit}&showResumeKey=true&resumeKey={key}")
        if "" not in answer:
            return lines + answer
        lines, key = lines + answer[:-2], answer[-1]


@pytest.mark.parametrize("seed", range(2))
def test_on_tables_and_views_with_repeats_revisits_and_takedowns(cluster, seed):
    rng = random.Random(seed)
    lines = with_revisits(rng, captures(rng, 15_000))
    submit(cluster, "t", "--mirror", "before-commit", "--part-size", "200K", keys=lines)
    cluster.run("merge", "t", "--remove-prefix", BUSY + "201103", stdin=b"\n".join(captures(rng, 200)))
    submit(cluster, "live", keys=captures(rng, 500) + rng.sample(lines, 100))
    cluster.run("view", "create", "v", "t", "live")
    cluster.run("takedown", "add", "t", "--prefix", BUSY + "20130", "--prefix", BUSY + "201511")
    cluster.run("takedown", "add", "v", "--keys", "-", stdin=b"\n".join(rng.sample(lines, 200)))
    api = Api(cluster)
    for option in ["", *OPTIONS]:
        table, url = rng.choice("tv"), rng.choice(["example.org", "example.org/*"])
        more = rng.choice(["", "resolveRevisits=true", rng.choice(OPTIONS[:8])])
        query = "&".join(filter(None, [f"url={url}", f"fl={FIELDS}", option, more]))
        wanted = search(api, table, query)
        is_same = paged(api, table, query) == wanted
        assert is_same, f"pages of {table}: {query}"
        is_same = resumed(api, table, query, 1 + len(wanted) // rng.randrange(2, 12)) == wanted
        assert is_same, f"resume keys on {table}: {query}"


@pytest.mark.parametrize("name", ["t", "v"])
def test_if_match_refuses_a_page_once_it_may_have_shifted(cluster, name):
    submit(cluster, "t", keys=captures(random.Random(0), 4000))
    cluster.run("view", "create", "v", "t")
    api = Api(cluster)
    path = f"/v1/tables/{name}/cdx?url=example.org/*&pageSize=1&page="
    condition = {"If-Match": api.open("GET", path + "0").headers["ETag"]}
    api.get(path + "1", headers=condition)
    cluster.run("append", "t", stdin=b"org,example)/ 1999 u m 200 D 9\n")
    api.get(path + "1", headers=condition, status=412)

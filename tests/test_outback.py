"""OutbackCDX's protocol, as its clients speak it."""

import base64
import json
import random
import re
from urllib.parse import quote_plus, urlencode
from xml.etree import ElementTree

import pytest
from http_client import Api

DIGEST = "B" * 32
POSTED = f""" CDX N b a m s k r M S V g\r
- 20050614070159 http://www.example.org/ text/html 200 sha1:{DIGEST} - - 900 337023 a.warc.gz\r
- 2009 http://example.org/ warc/revisit - {DIGEST} - 17 b.warc.gz
wrong 20200101000000 {{"url": "https://example.org/", "mime": "text/html", "status": "404", \
"digest": "{"C" * 32}", "length": "5", "offset": "6", "filename": "c.warc.gz", "charset": "UTF-8"}}
- 20210101000000 {{"url": "http://example.org/a&b<", "method": "POST", "requestBody": "x=1", \
"offset": "7", "filename": "d.warc.gz"}}
"""


class Collection:
    def __init__(self, cluster, name):
        self.api, self.path = Api(cluster), f"/outback/{name}"

    def post(self, text, suffix="", status=200):
        return self.api.call("POST", self.path + suffix, text.encode(), status=status)

    def query(self, **parameters):
        response = self.api.open("GET", f"{self.path}?{urlencode(parameters, doseq=True)}")
        text = response.read().decode()
        assert response.status == 200, text
        return text

    def years(self, url="example.org", **parameters):
        return [int(time[:4]) for time in self.query(url=url, fl="timestamp", **parameters).split()]


@pytest.fixture
def collection(shared_cluster, tmp_path):
    collection = Collection(shared_cluster, tmp_path.name)
    assert collection.post(POSTED) == b"Added 4 records\n"
    return collection


def test_the_server_makes_the_keys_and_stores_a_repeated_line_once(collection):
    assert collection.post(POSTED + POSTED) == b"Added 8 records\n"
    assert collection.query(url="http://example.org").splitlines() == [
        f"org,example)/ 20050614070159 http://www.example.org/ text/html 200 {DIGEST}"
        " - - 900 337023 a.warc.gz",
        f"org,example)/ 20090000000000 http://example.org/ warc/revisit 0 {DIGEST} - - - 17 b.warc.gz",
        f"org,example)/ 20200101000000 https://example.org/ text/html 404 {'C' * 32} - - 5 6 c.warc.gz",
    ]
    assert collection.years("http://example.org/a&b<", method="POST", requestBody="x=1") == [2021]
    assert collection.years("http://example.org/a&b<") == []


def test_a_post_may_have_its_token_as_a_password_unless_a_browser_sends_it(collection):
    password = {"Authorization": "Basic " + base64.b64encode(f":{collection.api.token}".encode()).decode()}
    collection.api.call("POST", collection.path, POSTED, password)
    collection.api.call("POST", collection.path, POSTED, password | {"Origin": "null"}, status=401)
    assert collection.api.get(collection.path, headers=password) == b"About 4 records\n"


def test_a_bad_line_refuses_the_post_unless_it_may_be_skipped(collection):
    lines = f"- 2030 http://example.org/ text/html 200 {DIGEST} - 1 e.warc.gz\nnot a capture\n"
    assert "At line: not a capture" in collection.post(lines, status=400)["error"]
    assert "@alias" in collection.post(lines + "@alias a b\n", "?badLines=skip", status=400)["error"]
    assert 2030 not in collection.years()
    assert collection.post(lines * 30000, "?badLines=skip") == b"Added 30000 records\n"
    assert collection.years() == [2005, 2009, 2020, 2030]


def test_skipping_loses_no_file_that_lacks_its_line_ends(collection):
    lines = [f'org,a)/{page} 2030 {{"url": "http://a.org/{page}", "offset": "1"}}' for page in "abc"]
    for text in "\r".join(lines), "".join(lines), "x" * (2 << 20), lines[0] + "\n" + "\r".join(lines):
        assert "LF" in collection.post(text, "?badLines=skip", status=400)["error"]
    assert collection.years("a.org/*") == []
    assert collection.post(" CDX N b a\n\n", "?badLines=skip") == b"Added 0 records\n"


def test_queries_have_outbacks_meanings(collection):
    assert collection.years(sort="closest", closest="2019") == [2020, 2009, 2005]
    assert (
        collection.years(sort="closest", closest="") == collection.years(closest="2019") == [2005, 2009, 2020]
    )
    assert collection.years(sort="REVERSE", limit=1, to=2010, filter=r"!mimetype:warc\/revisit") == [2005]
    assert collection.years(filter="mime:html") == []
    assert collection.years(filter=["~mime:html", "~!original:www."]) == [2020]
    assert collection.years(filter="~filename:.*") == []
    assert collection.years("example.org/*", collapse="digest") == [2005, 2020, 2021]
    for unsupported in ("?url=a&collapseToLast=digest", "?url=a&matchType=range", "?url=a&accesspoint=staff"):
        collection.api.get(collection.path + unsupported, status=400)
    collection.api.get(collection.path + "/stats", status=501)
    collection.api.get("/outback/absent?url=a", status=404)


def test_each_output_format(collection):
    query = {"url": "example.org", "from": 2008, "fl": "timestamp,statuscode,length,filename"}
    assert json.loads(collection.query(**query, output="json")) == [
        ["timestamp", "statuscode", "length", "filename"],
        [20090000000000, 0, None, "b.warc.gz"],
        [20200101000000, 404, 5, "c.warc.gz"],
    ]
    assert [len(row) for row in json.loads(collection.query(**query, output="jsondict"))] == [3, 4]
    assert collection.query(url="absent.org", output="jsondict") == "[]"
    key, _, rest = collection.query(url="example.org", output="cdxj").splitlines()[-1].split(" ", 2)
    assert (key, json.loads(rest)) == ("org,example)/", json.loads(POSTED.splitlines()[3].split(" ", 2)[2]))


def test_the_xml_query(collection):
    def ask(kind, url, more="", **parameters):
        return ElementTree.fromstring(
            collection.query(q=f"type:{kind} url:{quote_plus(url)}{more}", **parameters)
        )

    results = ask("urlquery", "http://example.org/", " date:20100101000000").findall("results/result")
    assert [
        (one.findtext("file"), one.findtext("compressedoffset"), one.findtext("closest")) for one in results
    ] == [
        ("a.warc.gz", "337023", None),
        ("b.warc.gz", "17", "true"),
        ("c.warc.gz", "6", None),
    ]
    page = ask("urlquery", "example.org", count=2, start_page=2)
    assert [page.findtext(f"request/{name}") for name in ("numreturned", "numresults")] == ["1", "3"]
    urls = ask("prefixquery", "http://example.org/").findall("results/result")
    assert [
        [one.findtext(name) for name in ("originalurl", "numcaptures", "numversions")] for one in urls
    ] == [
        ["https://example.org/", "3", "2"],
        ["http://example.org/a&b<", "1", "1"],
    ]
    assert ask("urlquery", "absent.org").findtext("error/title") == "Resource Not In Archive"


def test_delete_takes_lines_as_they_were_posted_or_answered(collection):
    twin = POSTED.splitlines()[1].replace("a.warc.gz", "twin.warc.gz")
    collection.post(twin)
    assert collection.post(POSTED.splitlines()[1], "/delete") == b"Deleted 1 records\n"
    collection.post(collection.query(url="example.org", limit=-1), "/delete")
    assert collection.query(url="example.org", fl="filename").split() == ["twin.warc.gz", "b.warc.gz"]
    collection.post("org,example)/ 20050614070159", "/delete?recanonicalize=0")
    assert collection.years("example.org/*") == [2009, 2021]


def test_a_capture_that_is_deleted_while_taken_down_stays_deleted(collection, shared_cluster, tmp_path):
    shared_cluster.run("takedown", "add", tmp_path.name, "--url", "example.org")
    assert collection.post(POSTED.splitlines()[1], "/delete") == b"Deleted 1 records\n"
    shared_cluster.run("takedown", "lift", tmp_path.name, "1")
    assert collection.years() == [2009, 2020]


def test_delete_takes_only_what_a_line_names_and_counts_that(collection):
    rests = ['"filename": "my crawl.gz", "offset": "007"', '"status": "200"', '"status": "301"']
    collection.post("".join(f'- 2022 {{"url": "http://other.org/", {rest}}}\n' for rest in rests))
    lines = collection.query(url="other.org").splitlines()
    collection.post(lines[0][:-3], "/delete?recanonicalize=0", status=400)
    while lines:
        assert collection.post(line := lines.pop(0), "/delete") == b"Deleted 1 records\n"
        assert collection.query(url="other.org").splitlines() == lines
    assert collection.post(line, "/delete") == b"Deleted 0 records\n"


def test_a_domain_has_its_ports_and_no_other_hosts_in_either_order(collection):
    hosts = {2001: "example-a.org", 2002: "example9.org", 2003: "example.org:81", 2004: "examples.org"}
    collection.post("".join(f'- {year} {{"url": "http://{host}/"}}\n' for year, host in hosts.items()))
    assert collection.years("*.example.org") == [2005, 2009, 2020, 2021, 2003]
    assert collection.years("*.example.org", sort="reverse") == [2003, 2021, 2020, 2009, 2005]


def test_the_last_line_of_a_record_replaces_the_others_unless_the_token_only_appends(
    collection, shared_cluster
):
    line = "- 2022 http://other.org/ text/html 200 D - - {} 7 a.gz\n"
    filler = "".join(f"- 2022 http://f.org/{n:0200} text/html 200 D - - 1 {n} f.gz\n" for n in range(6000))
    for between, first, last in ("", 2, 1), (filler, 3, 4):
        collection.post(line.format(first) + between + line.format(last))
        assert collection.query(url="other.org", fl="length") == f"{last}\n"
    collection.api.token = shared_cluster.run("token", "create", "--allow=append").stdout.decode().strip()
    collection.post(line.format(5))
    collection.api = Api(shared_cluster)
    assert collection.query(url="other.org", fl="length") == "4\n5\n"


def test_a_posted_key_keeps_a_body_that_is_no_form(collection):
    collection.post("org,other)/?__wb_post_data=eyj9 2022 http://other.org/ text/html 200 D - - 1 7 a.gz\n")
    assert collection.query(url="other.org/*", fl="urlkey") == "org,other)/?__wb_post_data=eyj9\n"


def odd_capture(rng):
    """Few values for each field, so that many lines differ in just one."""
    key = rng.choice(["org,a)/", "org,a)/", "org,a)/?__wb_method=post&x=1", "org,a)/Own"])
    start = f"{key} {rng.choice(['20200101000000', '20200101000000123', '2020'])}"
    mime, digest = rng.choice(["text/html", "text/html; a=b", "-"]), rng.choice(["", "sha1:"]) + DIGEST
    offset, file = rng.choice(["1", "2", "-"]), rng.choice(["a.gz", "b.gz", "my c.gz"])
    fields = {"url": "http://a.org/", "mime": mime, "digest": digest, "offset": offset, "filename": file}
    file = file.replace(" ", "-")  # or no query would give the line
    tail = rng.choice([f"- - 9 {offset} {file}", f"- {offset} {file}", f"{rng.randrange(2)}"])
    return rng.choice(
        [
            f"{start} http://a.org/ {mime} 200 {digest} {tail}",
            f"{start} {json.dumps({name: value for name, value in fields.items() if value != '-'})}",
        ]
    )


@pytest.mark.parametrize("suffix", ["/delete", "/delete?recanonicalize=0"])
def test_an_answered_line_deletes_its_capture_and_no_other(shared_cluster, tmp_path, suffix):
    rng = random.Random(suffix)
    lines = {odd_capture(rng) for _ in range(150)}
    shared_cluster.run("submit", tmp_path.name, stdin="\n".join(lines).encode())
    collection = Collection(shared_cluster, tmp_path.name)

    def capture_of(line):
        """Unless its key is taken as given, a line also names the one that a post of it would store."""
        key, time, rest = line.split(" ", 2)
        key = key.removesuffix("Own") if suffix == "/delete" else key
        record = re.search(r" \d (a|b|my.c)\.gz$", rest)
        return key, time, record[0] if record else rest

    left = collection.query(url="a.org/*").splitlines()
    for _ in range(20):
        line = rng.choice(left)
        collection.post(line + "\n", suffix)
        before, left = left, collection.query(url="a.org/*").splitlines()
        assert line not in left and set(left) <= set(before)
        for gone in set(before) - set(left) - {line}:
            assert capture_of(gone) == capture_of(line), (line, gone)


def test_corrections_join_the_row_of_appends(shared_cluster, tmp_path):
    line = "org,a)/ 20220101000000 http://a.org/ text/html 200 D - - {} 7 a.gz\n"
    shared_cluster.run("submit", tmp_path.name, "-u", "--keep", "1", stdin=line.format(0).encode())
    collection = Collection(shared_cluster, tmp_path.name)
    for length in 1, 1, 2, 1, 3:
        collection.post(line.format(length))
        assert collection.query(url="a.org") == line.format(length)
    assert shared_cluster.run("rollback", tmp_path.name, "1", check=False).returncode == 1
    shared_cluster.run("rollback", tmp_path.name, "1", "--discard-appended")
    assert collection.query(url="a.org") == line.format(0)

"""Lines and URLs as other indexers write them are found, or the query is refused."""

import itertools
import json
import random
import socket
import time
from urllib.parse import urlencode

import pytest
from http_client import Api


@pytest.fixture
def ask(shared_cluster, tmp_path):
    """Stores the lines, if any are given, and returns the lines of the answer."""
    api = Api(shared_cluster)

    def query(parameters, *lines, status=200):
        if lines:
            shared_cluster.run("submit", tmp_path.name, stdin=b"\n".join(lines))
        answer = api.get(f"/v1/tables/{tmp_path.name}/cdx?{parameters}", status=status)
        return answer.splitlines() if status == 200 else answer["error"]

    return query


def test_cdxj_that_is_not_clean_unicode_has_its_fields(ask):
    paths = [rb"\\udce9", rb"\ud83d\ude00", rb"\udce9", b"\xe9"]
    lines = [b'org,example)/ 2020 {"url": "/%s", "status": "200"}' % path for path in paths]
    assert ask("url=example.org&filter==status:200", *lines) == lines
    urls = [json.loads(line.decode("ascii"))["url"] for line in ask("url=example.org&output=json")]
    assert urls == ["/\\udce9", "/\U0001f600", "/\ufffd", "/\ufffd"]


@pytest.mark.parametrize("columns", [b"- - 5 6 f", b"- - 6 f", b"- 6 f"])
def test_lines_with_resolved_revisits_have_their_fields(ask, columns):
    line = b"org,example)/ 2020 u text/html 200 D %s 1 2 g" % columns
    assert ask("url=example.org&filter==status:200&fl=filename,orig.filename", line) == [b"f g"]


def test_no_line_is_left_out_for_a_field_that_is_not_understood(ask):
    lines = [b"org,example)/ 202%d u text/html 200 D 5" % year for year in range(3)]
    assert ask("url=example.org&filter=!method:POST", *lines) == lines
    for parameter in "filter=stauts:200", "collapse=stauts":
        assert "stauts" in ask(f"url=example.org&{parameter}", status=400)
    assert "neither" in ask("url=example.org&filter=status:200", b"org,example)/ 2020 u 200", status=400)
    lines = [b"org,example)/ 202%d {}" % year for year in range(3)]
    assert ask("url=example.org&collapse=digest", *lines) == lines


def test_filters_see_resolved_revisits(ask):
    lines = [b"org,example)/ 2020 u text/html 200 D 5", b"org,example)/ 2021 u warc/revisit - D 5"]
    query = "url=example.org&resolveRevisits=true&fl=timestamp"
    assert ask(f"{query}&filter==status:200", *lines) == [b"2020", b"2021"]
    assert ask(f"{query}&filter=!=status:200") == []


def test_a_revisit_takes_no_dash_for_a_field_that_is_unknown(ask):
    head = b"org,example)/ 2020 u text/html 200 " + b"D" * 32
    revisit = b"org,example)/ 2021 u warc/revisit - " + b"D" * 32 + b" - - 5 77 b.gz"
    query = "url=example.org&resolveRevisits=true&fl=orig.offset"
    only_revisit = f"{query}&filter==timestamp:2021"
    assert "my crawl.gz" in ask(only_revisit, head + b" - - 10 333 my crawl.gz", revisit, status=400)
    assert "my crawl.gz" in ask(query, head + b" - - 5 77 b.gz 10 333 my crawl.gz", status=400)


def test_a_line_without_spaces_is_read_whatever_its_digest_and_file_look_like(ask):
    digests = [b"-", b"12345", b"sha256:47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=", b"D" * 32]
    tails = [b"- - 10 333 %s", b"- - - 333 %s", b"- - 333 %s", b"- 333 %s", b"333 %s", b"- - 9 333 %s - - -"]
    mixes = list(itertools.product([b"200", b"-"], digests, tails, [b"f.gz", b"ab" * 20]))
    lines = [
        b"org,example)/ %04d http://example.org/ text/html %s %s %s" % (at, status, digest, tail % file)
        for at, (status, digest, tail, file) in enumerate(mixes)
    ]
    wanted = [b"text/html %s %s 333 %s" % (status, digest, file) for status, digest, _, file in mixes]
    assert ask("url=example.org&fl=mime,status,digest,offset,filename", *lines) == wanted


def test_dns_records_of_java_indexers_are_found(ask):
    record = b"org,example,www)/ 2007 dns:www.example.org text/dns 200 D 5"
    page = b"org,example,www)/ 2008 http://www.example.org/ text/html 200 D 5"
    assert ask("url=dns:www.example.org", record, page) == [record]


def test_an_escaped_line_end_in_a_body_keeps_its_own_key_and_a_long_body_is_taken(ask):
    lines = [b"org,example)/?q=%s 2020 {}" % value for value in (b"a%0ab", b"ab", b"%d1%85" * 4096)]
    query = "url=example.org&alt_url=http://example.org/?q=%s&closest=2020"
    assert ask(query % "a%0Ab", *lines) == lines[:1]
    assert ask(query % ("%D1%85" * 4096)) == lines[2:]


def test_a_resume_key_among_long_lines_finds_its_line_or_is_refused(ask):
    lines = [b"org,example)/%s 202%d" % (b"a" * 2000, year) for year in range(3)]
    query = "url=example.org/*&showResumeKey=true&fl=timestamp"
    key = ask(f"{query}&limit=1", *lines)[-1].decode()
    assert ask(f"{query}&resumeKey={key}", *lines[1:]) == [b"2021", b"2022"]
    assert "no longer" in ask(f"{query}&resumeKey={key}", lines[0], lines[2], status=400)


def test_http_1_0_gets_up_to_64_kib(shared_cluster, tmp_path):
    keys = b"".join(b"k%06d\n" % number for number in range(8000))
    shared_cluster.run("submit", tmp_path.name, stdin=keys)
    api = Api(shared_cluster)
    host, _, port = api.address.rpartition(":")
    with socket.create_connection((host, int(port))) as connection:
        head = f"GET /v1/tables/{tmp_path.name}/keys HTTP/1.0\r\nAuthorization: Bearer {api.token}\r\n\r\n"
        connection.sendall(head.encode())
        assert connection.makefile("rb").read().endswith(b"\r\n\r\n" + keys)


def test_spaces_shift_no_columns_and_collapse_keeps_odd_lines(ask):
    lines = [
        b"org,example)/ 2020 u text/html; charset=utf-8 200 D - - 500 6 f",
        b"org,example)/ 2021 u v w text/html 200 E - - 500 6 f",
    ]
    answer = ask("url=example.org&filter=status:200&output=json&fl=url,mime,length", *lines)
    assert [list(json.loads(line).values()) for line in answer] == [
        ["u", "text/html; charset=utf-8", "500"],
        ["u v w", "text/html", "500"],
    ]
    lines.append(b'org,example)/ 2022 {"cut')
    assert ask("url=example.org&collapse=digest", *lines) == lines


def test_a_query_is_refused_only_if_it_needs_a_field_that_is_ambiguous(ask):
    """The offset is 333 if the line has 11 columns, and 1043 if it has 10."""
    line = b"org,example)/ 2020 u text/html 200 %s - - 1043 333 my crawl.warc.gz" % (b"K" * 32)
    for sound in "", "filter=status:200", "output=text", "collapse=filename":
        assert ask(f"url=example.org&{sound}", line) == [line]
    fields = json.loads(ask("url=example.org&output=json")[0])
    assert list(fields) == ["urlkey", "timestamp", "url", "mime", "status", "digest", "rest"]
    for unsound in "fl=offset", "fl=offset&output=json", "filter=offset:333", "filter=!offset:333":
        assert "'offset' cannot be told" in ask(f"url=example.org&{unsound}", status=400)


def test_a_cdxj_field_goes_by_its_own_name_first(ask):
    line = b'org,example)/ 2020 {"mimetype": "a", "mime": "b", "statuscode": "200"}'
    assert ask("url=example.org&filter==mime:b&filter==mimetype:a&filter==status:200", line) == [line]


def test_milliseconds_count(ask):
    lines = [b"org,example)/ 20200101120000%s {}" % fraction for fraction in (b"", b"100", b"900")]
    assert ask("url=example.org&from=20200101120000000", *lines) == lines
    assert ask("url=example.org&closest=20200101120000900") == lines[::-1]


def test_a_sharp_s_is_folded_only_if_its_own_host_is_absent(ask):
    own, folded = b"org,xn--strae-oqa)/ 2020 {}", b"org,strasse)/ 2020 {}"
    assert ask("url=stra%C3%9Fe.org", own, folded) == [own]
    assert ask("url=stra%C3%9Fe.org/*", folded) == [folded]


def test_javas_classes_and_repeated_groups_match(ask):
    line = b"org,example)/ 2020 http://example.org/%s text/html 200 D 5" % (b"x" * 8000)
    filters = r"statuscode:\p{Digit}+", r"mimetype:[\p{Alpha}/]+", "original:^((?!robots).)*$"
    assert ask(urlencode({"url": "example.org", "filter": filters}, doseq=True), line) == [line]
    assert "expression" in ask("url=example.org&filter=status:%5Cp{javaDigit}", status=400)


def test_a_resume_key_that_counted_other_lines_is_refused(ask):
    old = "1-" + b"org,example)/ 2020".hex()
    assert "resumeKey" in ask(f"url=example.org&resumeKey={old}", b"org,example)/ 2020 {}", status=400)


def test_a_colon_names_a_field_only_after_a_name(ask):
    lines = [b'org,example)/ 2020 {"url": "%s://example.org:81/"}' % kind for kind in (b"http", b"https")]
    for text in "https://example.org", '"url": "https', "(?i:.*HTTPS.*)", "url:s://", ":s://example.org:81":
        assert ask(urlencode({"url": "example.org", "filter": text}), *lines) == lines[1:], text


def test_only_a_page_past_the_last_looks_like_the_end(ask):
    ask("url=example.org&page=1", b"org,example)/ 2020 u 200", status=400)
    for mistake in "filter=status:200", "filter=~url:(", "pageSize=0", "showResumeKey=true":
        ask(f"url=example.org&page=0&{mistake}", status=422)


def test_an_original_is_as_near_as_the_last_line_with_its_digest(ask):
    lines = [b"org,example)/%05d 2020 u text/html 200 %s 5" % (n, b"E%0150d" % n) for n in range(12_000)]
    for n in 0, 4000, 8000:
        lines[n] = b"org,example)/%05d 2020 u text/html 404 D 5" % n
    query = "url=example.org/*&resolveRevisits=true&filter==timestamp:2021&fl=status"
    assert ask(query, *lines, b"org,example)/z 2021 u warc/revisit - D 5") == [b"404"]


def test_pywbs_url_loses_no_second_star_and_its_form_any_trailing_white_space(ask):
    lines = [b"org,example)/%s 2020 {}" % path for path in (b"?q=a", b"a*", b"ab")]
    query = "url=example.org&alt_url=http://example.org/%s&closest=2020&matchType=%s"
    assert ask(query % ("a*", "prefix"), *lines) == lines[1:2]
    assert ask(query % ("?q=a%0B%0C", "exact")) == lines[:1]


def test_a_host_and_port_is_no_field_and_a_slip_is_refused_on_cdxj(ask):
    lines = [b'org,a)/ 2020 {"url": "http://a.org:%d/", "status": "200"}' % port for port in (81, 82)]
    assert ask("url=a.org&filter=a.org:82", *lines) == lines[1:]
    assert ask("url=a.org&filter=!a.org:82") == lines[:1]
    assert "'status'" in ask("url=a.org&filter=stauts:200", status=400)
    assert ask("url=a.org&filter=method:POST") == []


def test_an_original_is_found_however_far_back_it_is(ask):
    lines = [b"org,a)/%05d 2020 u text/html 404 D%d 5" % (n, n) for n in range(40_000)]
    lines += [b"org,a)/z%d 2021 u warc/revisit - D%d 5" % (n, n) for n in (0, 1, 99_999)]
    lines.append(b"org,a)/00007 2022 u warc/revisit - D7 5")
    query = "url=a.org/*&resolveRevisits=true&filter==timestamp:2021&fl=status"
    assert ask(query, *lines) == [b"404", b"404", b"-"]
    key = ask(query + "&limit=1&showResumeKey=true")[-1].decode()
    assert ask(f"{query}&resumeKey={key}") == [b"404", b"-"]
    assert ask(query + "&page=2") == [b"404", b"404", b"-"]
    assert ask("url=a.org/00007&from=2022&resolveRevisits=true&fl=status") == [b"404"]


@pytest.mark.parametrize("between", [0, 40_000])
def test_the_original_is_the_first_of_the_last_url_that_has_one(ask, between):
    originals = [(b"0 2020", 301), (b"1 2019", 200), (b"1 2020", 404)]
    lines = [b"org,a)/%s u text/html %d E 5" % one for one in originals]
    lines += [b"org,a)/m%05d 2020 u text/html 200 D%d 5" % (n, n) for n in range(between)]
    query = "url=a.org/*&resolveRevisits=true&filter==timestamp:2021&fl=status"
    assert ask(query, *lines, b"org,a)/z 2021 u warc/revisit - E 5") == [b"200"]


def busy_captures(padding):
    """Three URLs, each with more digests than a scan keeps in mind. Returns each line and its original."""
    dice = random.Random(1)
    originals: dict[int, tuple[int, int]] = {}
    for n in range(60_000):
        url, digest, is_revisit = n // 20_000, dice.randrange(30_000), dice.random() < 0.3
        if not is_revisit and originals.get(digest, (None,))[0] != url:
            originals[digest] = url, n
        kind = b"warc/revisit -" if is_revisit else b"text/html 200"
        line = b"org,a)/%d %d u %s D%d %d %s" % (url, 20200101000000 + n, kind, digest, n, b"f" * padding)
        yield line, b"%d" % originals[digest][1] if is_revisit and digest in originals else b"-"


@pytest.mark.parametrize("padding", [100, 700])
def test_revisits_of_busy_urls_take_the_first_original(ask, padding):
    lines, wanted = zip(*busy_captures(padding))
    query = "url=a.org/*&resolveRevisits=true&fl=orig.offset"
    assert ask(query, *lines) == list(wanted)
    assert [line for page in range(4) for line in ask(f"{query}&page={page}")] == list(wanted)


def test_originals_that_were_only_just_forgotten_are_sought_together(ask):
    """A scan keeps 4,096 such lines in mind. A search for each few revisits would take minutes."""
    lines: list[bytes] = []
    for n in range(30_000):
        for kind, digest in (b"text/html 200", n), (b"warc/revisit -", n - 4100):
            line = b"org,a)/ %d u %s D%d %d " % (20200101000000 + len(lines), kind, digest, n)
            lines.append(line.ljust(256, b"f"))
    began = time.monotonic()
    answer = ask("url=a.org/&resolveRevisits=true&filter==mime:text/html&fl=orig.offset", *lines)
    assert [offset for offset in answer if offset != b"-"] == [b"%d" % n for n in range(30_000 - 4100)]
    assert time.monotonic() - began < 60


@pytest.mark.parametrize(
    ("query", "years"),
    [
        ("closest=201602010000&sort=closest&limit=1", [2015]),
        ("closest=201902010000&sort=closest&limit=25000", [2020, 2015, 2010]),
        ("sort=reverse&limit=2", [2020, 2015]),
    ],
)
def test_waybackpy_gets_other_orders_though_it_asks_for_a_resume_key(ask, query, years):
    line = b"org,example)/ %d0101000000 http://example.org/ text/html 200 D"
    stored = [line % year + b" - - 500 7 a.warc.gz" for year in (2010, 2015, 2020)]
    answer = ask(f"gzip=false&url=example.org&showResumeKey=true&{query}", *stored)
    assert answer == [line % year + b" 500" for year in years]

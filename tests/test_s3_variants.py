"""Answers that S3's reference allows, or that the usual clients accept, though MinIO never gives them."""

import re

import pytest
from cluster_fixture import Cluster, run
from s3_fixture import node_environment
from s3_stand_in import StandIn, element, error
from sorted_keys import read, submit

ROOTS = ["--input-root", "s3://crawl", "--output-root", "s3://crawl/out"]
LARGE = run("gen", "urls", "--bytes", "19M").stdout  # shared out by ranges, some of which are read twice


class Variant(StandIn):
    """`vary` gets the query and the usual answer, and returns the one to send."""

    def vary(self, query, status, fields, body):
        return status, fields, body

    def answer(self, method, name, query, headers, body):
        return self.vary(query, *super().answer(method, name, query, headers, body))


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    with Variant() as server:
        folder = tmp_path_factory.mktemp("variants")
        with Cluster(folder, env=node_environment(server.endpoint), options=ROOTS) as cluster:
            server.objects |= {"crawl/in/a/large": LARGE, "crawl/in/b/small": b"key\n"}
            yield cluster, server


def in_xml(pattern, replacement):
    def vary(query, status, fields, body):
        return status, fields, re.sub(pattern, replacement, body) if body.startswith(b"<") else body

    return vary


def ranges_with_status_200(query, status, fields, body):
    return 200 if status == 206 else status, fields, body


def no_unknown_parameter(query, *answer):
    return error(501, "NotImplemented") if "x-id" in query else answer


def bare_etags(query, status, fields, body):
    return status, fields | ({"ETag": fields["ETag"].strip('"')} if "ETag" in fields else {}), body


def no_times(query, status, fields, body):
    fields = {name: value for name, value in fields.items() if name != "Last-Modified"}
    return in_xml(rb"<LastModified>.*?</LastModified>", b"")(query, status, fields, body)


def other_roots(query, status, fields, body):
    body = re.sub(rb"^<List\w+>", rb"\g<0><IsTruncated>false</IsTruncated>", body)
    return in_xml(rb"Result>", b"Output>")(query, status, fields, body)


VARIANTS = {one.__name__: one for one in (ranges_with_status_200, no_unknown_parameter, bare_etags, no_times)}
VARIANTS |= {"other_roots": other_roots, "keys_alone": in_xml(rb"<Size>.*?</LastModified>", b"")}


@pytest.mark.parametrize("name", VARIANTS)
def test_a_job_reads_and_exports(s3, name):
    cluster, server = s3
    server.vary = VARIANTS[name]
    submit(cluster, name, "--shared", "s3://crawl/in/*/*")
    cluster.run("export", name, f"s3://crawl/out/{name}", "--parts", 1)
    same = server.objects[f"crawl/out/{name}/part-00000.txt"].splitlines() == sorted(
        [*LARGE.splitlines(), b"key"]
    )
    assert same and f"crawl/out/{name}/_SUCCESS" in server.objects


def test_other_xml_is_no_empty_listing(s3):
    cluster, server = s3
    page = {"Content-Type": "text/html"}, b"<html><body>Sign in</body></html>"
    server.vary = lambda query, *answer: (200, *page) if "list-type" in query else answer
    done = cluster.run("submit", "none", "--shared", "s3://crawl/in/*/*", check=False)
    assert done.returncode == 1 and b"does not answer as S3 does" in done.stderr


def test_pages_of_deleted_objects_do_not_hold_up_a_pattern_that_skips_them(s3):
    cluster, server = s3
    pages = []

    def empty_pages_first(query, *answer):
        number = int(query.get("continuation-token", 0))
        if query.get("prefix") != "in/" or "delimiter" in query or number == 500:
            return answer
        pages.append(number)
        return (
            200,
            {},
            element("ListBucketResult", IsTruncated="true", NextContinuationToken=number + 1).encode(),
        )

    server.vary = empty_pages_first
    submit(cluster, "skipping", "--shared", "s3://crawl/in/*/small")
    assert read(cluster, "skipping") == [b"key"] and 0 < max(pages) < 50


def test_a_page_with_a_token_is_not_the_last_though_it_does_not_say_so(s3):
    cluster, server = s3
    first = element("ListBucketResult", NextContinuationToken="more").encode()
    server.vary = lambda query, *answer: (
        (200, {}, first) if "list-type" in query and "continuation-token" not in query else answer
    )
    submit(cluster, "paged", "--shared", "s3://crawl/in/b/*")
    assert read(cluster, "paged") == [b"key"]

"""Which check an S3 object gets, by what its server says of it."""

import base64
import gzip

import pytest
from cluster_fixture import Cluster
from s3_checksums import CHECKSUMS
from s3_fixture import node_environment
from s3_stand_in import StandIn, etag, hash_of_parts
from sorted_keys import as_lines, read, submit

KEYS = [b"%05d" % n + b"x" * 1000 for n in range(6000)]
LARGE, SMALL = as_lines(KEYS), as_lines(KEYS[:100])
USUAL, ODD = [5 << 20, len(LARGE) - (5 << 20)], [5_500_000, len(LARGE) - 5_500_000]
KMS = {"ETag": f'"{"1c" * 16}"', "x-amz-server-side-encryption": "aws:kms"}
ON_ONE_NODE = ["--local", "s3://b/{node}", "--nodes", "n0"]


@pytest.fixture(scope="module")
def setting(tmp_path_factory):
    with StandIn() as server:
        env, roots = node_environment(server.endpoint), ["--input-root", "s3://b"]
        with Cluster(tmp_path_factory.mktemp("checks"), env=env, options=roots) as cluster:
            yield cluster, server


@pytest.fixture
def s3(setting):
    server = setting[1]
    server.objects, server.fields, server.part_sizes = {}, {}, {}
    server.meddle = lambda request: None
    return setting


def put(server, key, data, fields, sizes=()):
    name = f"b/{key}"
    server.objects[name], server.fields[name], server.part_sizes[name] = data, fields, sizes


def checksum(name, digest, suffix=""):
    return KMS | {f"x-amz-checksum-{name}": base64.b64encode(digest).decode() + suffix}


def verdicts(s3, data, fields, sizes=()):
    """What a job makes of the object, and of a copy whose first byte is wrong."""
    cluster, server = s3
    found = []
    for served in (data, b"~" + data[1:]):
        put(server, "x", served, fields, sizes)
        done = cluster.run("submit", "t", "--from-scratch", "--shared", "s3://b/x", check=False)
        if done.returncode == 0:
            assert read(cluster, "t") == sorted(served.splitlines())
            found.append("unchecked" if b"1 S3 object went unchecked" in done.stderr else "sound")
        else:
            assert b"s3://b/x was damaged" in done.stderr
            found.append("damaged")
    return " ".join(found)


@pytest.mark.parametrize("name", CHECKSUMS)
def test_each_checksum_of_parts_counts(s3, name):
    sizes = [60_000, len(SMALL) - 60_000]
    fields = checksum(name, hash_of_parts(SMALL, sizes, CHECKSUMS[name]), "-2")
    assert verdicts(s3, SMALL, fields, sizes) == "sound damaged"


@pytest.mark.parametrize(
    ("name", "digest"),  # as AWS's library aws-checksums computes them
    [
        ("xxhash64", "c500b0c912b376d8"),
        ("xxhash3", "b6acb9d84a38ff74"),
        ("xxhash128", "7351f89812f97382b91d05b31e04dd7f"),
    ],
)
def test_each_xxhash_counts(s3, name, digest):
    assert verdicts(s3, b"Hello world", checksum(name, bytes.fromhex(digest))) == "sound damaged"


def parts_etag(sizes, suffix=""):
    return {"ETag": f'"{hash_of_parts(LARGE, sizes).hex()}{suffix}"'}


FORMS = {
    "md5, and no word on parts": ({"ETag": etag(LARGE)}, [], "sound damaged"),
    "count, told sizes": (parts_etag(ODD, "-2"), ODD, "sound damaged"),
    "count, usual sizes": (parts_etag(USUAL, "-2"), [], "sound unchecked"),
    "count, unknown sizes": (parts_etag(ODD, "-2"), [], "unchecked unchecked"),
    "no count, told sizes": (parts_etag(ODD), ODD, "sound unchecked"),
    "no count, usual sizes": (parts_etag(USUAL), [], "sound damaged"),
    "no count, one part": (parts_etag([len(LARGE)]), [], "sound damaged"),
    "md5 with a count of one": ({"ETag": etag(LARGE)[:-1] + '-1"'}, [], "sound damaged"),
    "zeros": ({"ETag": f'"{"0" * 32}-1"'}, [], "unchecked unchecked"),
    "no md5": ({"ETag": '"v-1"'}, [], "unchecked unchecked"),
    "unknown checksum": (checksum("future", b"1234"), [], "unchecked unchecked"),
}


@pytest.mark.parametrize("form", FORMS)
def test_an_etag_counts_as_far_as_the_server_explains_it(s3, form):
    fields, sizes, expected = FORMS[form]
    assert verdicts(s3, LARGE, fields, sizes) == expected


@pytest.mark.parametrize(
    "fields",
    [{}, parts_etag(ODD, "-2"), checksum("crc32", CHECKSUMS["crc32"](LARGE))],
    ids=["md5", "parts", "checksum"],
)
def test_an_object_that_one_node_reads_is_downloaded_once(s3, fields):
    cluster, server = s3
    put(server, "n0", LARGE, fields, ODD)
    ranges = []
    server.meddle = lambda request: ranges.append(request.headers["Range"])
    done = cluster.run("load", "once", *ON_ONE_NODE)
    spans = [text[6:].split("-") for text in ranges if text]
    assert 1 <= sum(int(last) + 1 - int(first) for first, last in spans) / len(LARGE) < 1.1
    assert b"unchecked" not in done.stderr


def test_unchecked_objects_are_counted_once_and_on_later_nights_too(s3):
    cluster, server = s3
    put(server, "shared-out", LARGE, KMS)
    put(server, "packed.gz", gzip.compress(LARGE, 0), KMS)
    put(server, "small", b"a\n", KMS)
    put(server, "checked", b"b\n", {})
    assert submit(cluster, "nights", "--shared", "s3://b/*")["unchecked_objects"] == 3
    put(server, "new", b"c\n", KMS)
    report = submit(cluster, "nights", "--shared", "s3://b/*")
    assert (report["files_reused"], report["unchecked_objects"]) == (4, 4)


def test_a_load_tells_of_unchecked_objects_and_the_log_names_them(s3):
    cluster, server = s3
    put(server, "n0", SMALL, KMS)
    assert b"1 S3 object went unchecked" in cluster.run("load", "d", *ON_ONE_NODE).stderr
    assert "s3://b/n0 has no checksum" in cluster.log("n0")

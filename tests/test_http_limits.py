"""No head, query or filter takes a node past its memory, or keeps it busy for long."""

import glob
import http.client
import json
import os
import random
import re
import socket
import subprocess
import time
from pathlib import Path
from urllib.parse import urlencode

import pytest
from cluster_fixture import Cluster, wait_until
from http_client import Api

LINES = [
    b'org,example)/ 2020 {"url": "http://example.org/%s", "status": "200"}' % path
    for path in (b"", b"a" * 3000, b"robots.txt")
]


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("small"), nodes=3, memory="64M") as cluster:
        cluster.run("submit", "t", stdin=b"\n".join(LINES))
        yield cluster


def peak_mib(cluster):
    status = Path(f"/proc/{cluster.pid('n0')}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) >> 10


def status_of(api, pieces):
    """Each piece ends just inside a line, so that the parser takes it before the next comes."""
    host, _, port = api.address.rpartition(":")
    with socket.create_connection((host, int(port)), timeout=30) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for piece in pieces:
            connection.sendall(piece)
            time.sleep(0.005)
        return int(connection.makefile("rb").readline().split()[1])


def test_heads_and_trailers_are_counted_however_they_arrive(small):
    api = Api(small)
    fields = [b": " + b"v" * 7000 + b"\r\nX"] * 10
    assert status_of(api, [b"GET /v1/tables HTTP/1.1\r\nX", *fields[:9], b": v\r\n\r\n"]) == 401
    assert status_of(api, [b"GET /v1/tables HTTP/1.1\r\nX", *fields, b": v\r\n\r\n"]) == 431
    put = f"PUT /v1/tables/u HTTP/1.1\r\nAuthorization: Bearer {api.token}\r\nTransfer-Encoding: chunked\r\n"
    assert status_of(api, [put.encode() + b"\r\n2\r\na\n\r\n0\r\n" + b"a:\r\n" * 15_000 + b"\r\n"]) == 431


def test_random_heads_are_refused_within_memory(small):
    api, rng = Api(small), random.Random(1)
    for _ in range(150):
        size = rng.choice([10, 1000, 20_000])
        steps, query, items = (rng.choice([b"", one * size]) for one in (b"/a", b"&a", b"a,"))
        name = rng.choice([b"Cookie", b"Transfer-Encoding", b"Authorization", b"If-Match"])
        more = b"".join(b"%x:\r\n" % at for at in range(rng.choice([0, size // 3])))
        head = b"GET /v1%s?%s HTTP/1.1\r\n%s: %s\r\n%s\r\n" % (steps, query, name, items, more)
        assert 400 <= status_of(api, [head]) < 500
    assert peak_mib(small) < 40


def search(api, expression):
    query = urlencode({"url": "example.org", "filter": "~url:" + expression})
    response = api.open("GET", f"/v1/tables/t/cdx?{query}")
    return response.status, response.read().splitlines()


def test_filters_mean_what_they_do_in_python(small):
    for expression in r"(?!.*robots)", r".*(?<=\.txt)$", r".*/(a)\1", r"(?i)HTTP://\w+\.org/$", r"(?P<n>h)t":
        wanted = [line for line in LINES if re.match(expression, json.loads(line[19:])["url"])]
        assert wanted and search(Api(small), expression) == (200, wanted), expression


def test_random_filters_end_soon_and_within_memory(small):
    api, rng = Api(small), random.Random(1)
    atoms = r". a .* a+ ^ \1 (?1) (?R) (*ACCEPT) (*SKIP) (?=.*x) [^x]{999} (*UTF)".split()

    def expression(depth):
        if depth == 0:
            return rng.choice(atoms)
        inner = rng.choice(["", "|"]).join(expression(rng.randrange(depth)) for _ in range(2))
        return rng.choice(["(", "(?>", "(?:"]) + inner + ")" + rng.choice(["", "*", "+", "{9}"])

    statuses = set()
    for _ in range(60):
        began = time.monotonic()
        statuses.add(search(api, f"(.*){expression(4)}" + rng.choice(["", "[XY]"]))[0])
        assert time.monotonic() - began < 20
    assert statuses == {200, 400} and peak_mib(small) < 40


def test_an_answer_that_the_disk_changes_breaks_off(small):
    keys = b"".join(b"key%07d\n" % number for number in range(300_000))
    small.run("submit", "spooled", stdin=keys)
    api = Api(small)
    connection = api.connect()
    connection.sock = socket.socket()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    connection.sock.connect((connection.host, connection.port))
    headers = {"Authorization": f"Bearer {api.token}"}
    connection.request("GET", "/v1/tables/spooled/keys?prefix=k", None, headers)
    answer = connection.getresponse()
    descriptors = glob.glob(f"/proc/{small.pid('n0')}/fd/*")
    [spool] = [path for path in descriptors if os.path.isfile(path) and os.path.getsize(path) > 3_000_000]
    with open(spool, "r+b") as file:
        file.seek(-1000, os.SEEK_END)
        file.write(b"?")
    with pytest.raises(http.client.IncompleteRead) as broken:
        answer.read()
    assert keys.startswith(broken.value.partial)


def test_a_wait_for_a_job_ends_when_its_client_closes(small):
    api = Api(small)
    client = small.start("submit", "awaited", stdin=subprocess.PIPE)
    job = client.stderr.readline().split()[1].decode()

    def status_of_a_short_wait():
        return api.open("GET", f"/v1/jobs/{job}?wait=100ms").status

    def wait_once_more():
        polls.append(api.connect())
        polls[-1].request("GET", f"/v1/jobs/{job}?wait=60s", None, {"Authorization": f"Bearer {api.token}"})
        return status_of_a_short_wait() == 503

    polls: list[http.client.HTTPConnection] = []
    wait_until(wait_once_more, "the waits to take all places")
    for poll in polls:
        poll.close()
    wait_until(lambda: status_of_a_short_wait() == 200, "a free place", 20)
    client.communicate(timeout=60)


def test_waits_for_a_job_leave_room_for_reads(small):
    api = Api(small)
    keys = b"".join(b"key%07d\n" % number for number in range(500_000))
    small.run("submit", "polled", stdin=keys)
    upload = api.connect()
    upload.putrequest("PUT", "/v1/tables/open")
    upload.putheader("Authorization", f"Bearer {api.token}")
    upload.putheader("Content-Length", len(keys))
    upload.endheaders(keys[:2_000_000])
    wait_until(lambda: api.get("/v1/jobs")["jobs"][-1]["state"] == "loading", "the upload to show")
    job = api.get("/v1/jobs")["jobs"][-1]["job"]
    polls = [api.connect() for _ in range(58)]
    for poll in polls:
        poll.request("GET", f"/v1/jobs/{job}?wait=60s", None, {"Authorization": f"Bearer {api.token}"})
    time.sleep(1)
    assert api.get("/v1/tables/polled/keys?limit=20000") == keys[:220_000]
    assert api.get("/v1/tables/polled/keys") == keys
    upload.send(keys[2_000_000:])
    answers = [json.load(poll.getresponse()) for poll in polls]
    assert {answer.get("state", "refused") for answer in answers} == {"committed", "refused"}

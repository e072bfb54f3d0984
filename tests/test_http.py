"""The HTTP API and the metrics."""

import contextlib
import gzip
import http.client
import json
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

import pytest
from http_client import SPECIFICATION, Api
from prometheus_client.parser import text_string_to_metric_families
from sorted_keys import as_lines, odd_keys, read, submit, table_names, urls

KEYS = sorted(urls(20_000) + odd_keys(2_000) + [b"a b+c", b"<script>"])


@pytest.fixture(scope="module")
def api(shared_cluster):
    api = Api(shared_cluster, node=2)
    job = api.run_job("PUT", "/v1/tables/http?part_size=100K", as_lines(reversed(KEYS)))
    assert job["state"] == "committed"
    return api


def send(api, request):
    """Sends raw bytes, and returns all that comes back."""
    host, port = api.address.split(":")
    with socket.create_connection((host, int(port)), timeout=30) as connection:
        connection.sendall(request.replace("TOKEN", f"Authorization: Bearer {api.token}").encode())
        connection.shutdown(socket.SHUT_WR)
        return connection.makefile("rb").read()


def test_parts_and_look_ups(api):
    parts = api.get("/v1/tables/http")["parts"]
    assert len(parts) > 5
    assert b"".join(api.get(f"/v1/tables/http/parts/{part['part']}") for part in parts) == as_lines(KEYS)
    for prefix in [b"", b"\0", b"\xff\xff", b"a b+", b"org,host2)", b"none"]:
        found = api.get("/v1/tables/http/keys?" + urlencode({"prefix": prefix}))
        assert found == as_lines(key for key in KEYS if key.startswith(prefix))
    found = api.get("/v1/tables/http/keys?from=%00%00&to=a")
    assert found == as_lines(key for key in KEYS if b"\0\0" <= key < b"a")
    assert (
        api.open("GET", "/v1/tables/http/keys?to=").headers["Prefixsort-Job"]
        == api.get("/v1/tables/http")["job"]
    )


def test_many_readers_at_once(api):
    with ThreadPoolExecutor(80) as pool:
        assert set(pool.map(api.get, ["/v1/tables/http/keys"] * 160)) == {as_lines(KEYS)}


@pytest.mark.parametrize("kind", ["shared", "local", "dataset"])
def test_jobs_on_input_at_the_cluster(api, shared_cluster, kind):
    name = f"http-{kind}"
    (shared_cluster.inputs / f"{name}.n1").write_bytes(b"b\na\nb\n")
    shared_cluster.run("load", name, stdin=b"b\na\nb\n")
    source = (
        name
        if kind == "dataset"
        else f"{shared_cluster.inputs}/{name}." + {"shared": "*"}.get(kind, "{node}")
    )
    fields = {"table": name, kind: source, "unique": True, "mirror": "never"}
    job = api.run_job("POST", "/v1/jobs", fields | ({"nodes": "n1"} if kind == "local" else {}))
    assert (job["state"], job["mirror_state"]) == ("committed", "off")
    assert job["job"] in [listed["job"] for listed in api.get("/v1/jobs")["jobs"]]
    assert api.get(f"/v1/jobs/{job['job']}/report") == shared_cluster.json("job", "report", job["job"])
    api.call("POST", f"/v1/jobs/{job['job']}/cancel", status=409)
    assert read(shared_cluster, name) == [b"a", b"b"]
    api.call("DELETE", f"/v1/tables/{name}")
    assert name not in [table["name"] for table in api.get("/v1/tables")["tables"]]


def test_a_chunked_and_packed_body(api):
    packed = gzip.compress(b" CDX N\nb\na\n")
    api.run_job("PUT", "/v1/tables/http-packed?skip_cdx_header=true", iter([packed[:7], packed[7:]]))
    assert api.get("/v1/tables/http-packed/keys") == b"a\nb\n"
    assert "body" in api.call("PUT", "/v1/tables/http-packed", packed[:-3], status=400)["error"]


def test_cancel(api, shared_cluster):
    client = shared_cluster.start("submit", "http-cancelled", stdin=subprocess.PIPE)
    job = client.stderr.readline().split()[1].decode()
    assert api.call("POST", f"/v1/jobs/{job}/cancel")["state"] == "cancelled"
    client.communicate(timeout=60)
    assert client.returncode == 1


def test_every_operation_needs_the_token(api):
    for path, operations in SPECIFICATION["paths"].items():
        for method in set(operations) - {"parameters"}:
            for wrong in ["", "Bearer ", f"Bearer {api.token[:-1]}", f"Bearer {api.token[:-1]}?"]:
                api.call(method.upper(), path.replace("{table}", "http"), None, {"Authorization": wrong}, 401)
    assert api.get("/v1/tables/http")["keys"] == len(KEYS)


def test_the_read_only_token_allows_every_get_and_nothing_else(api, shared_cluster):
    token = (shared_cluster.folder / "secrets" / "read-only-token").read_text().strip()
    reader = {"Authorization": f"Bearer {token}"}
    job = api.get("/v1/tables/http")["job"]
    for path, operations in SPECIFICATION["paths"].items():
        target = path.format(table="http", job=job, part=0)
        for method in set(operations) - {"parameters"}:
            api.call(method.upper(), target, None, reader, 200 if method == "get" else 403)
    assert api.get("/v1/tables/http/keys", headers=reader) == as_lines(KEYS)


def test_a_cluster_needs_no_read_only_token(cluster):
    file = cluster.folder / "secrets" / "read-only-token"
    revoked = file.read_text().strip()
    file.unlink()
    cluster.restart("n0")
    api = Api(cluster)
    assert api.get("/v1/tables")["tables"] == []
    for token in [revoked, ""]:
        api.get("/v1/tables", headers={"Authorization": f"Bearer {token}"}, status=401)


@pytest.mark.parametrize(
    "method, target, body, status, named",
    [
        ("GET", "/v2/tables", None, 404, "path"),
        ("PATCH", "/v1/tables/http", None, 405, "GET"),
        ("GET", "/v1/tables/absent/keys", None, 404, "absent"),
        ("GET", "/v1/tables/..%2Fhttp", None, 400, "../http"),
        ("GET", "/v1/tables/http/parts/9999", None, 404, "9999"),
        ("GET", "/v1/tables/http/parts/-1", None, 400, "-1"),
        ("GET", "/v1/tables/http/keys?prefx=a", None, 400, "prefx"),
        ("GET", "/v1/tables/http/keys?prefix=%f", None, 400, "%25"),
        ("GET", "/v1/tables/http/keys?to=a&to=b", None, 400, "twice"),
        ("GET", "/v1/jobs/%ff", None, 400, "id"),
        ("GET", "/v1/jobs/0123456789ab/report", None, 404, "0123456789ab"),
        ("PUT", "/v1/tables/t?unique=yes", b"a\n", 400, "unique"),
        ("POST", "/v1/jobs", b"{", 400, "JSON"),
        ("POST", "/v1/jobs", b"[" * 9_000, 400, "nested"),
        ("POST", "/v1/jobs", b" " * 20_000, 413, "16.0 KiB"),
        ("POST", "/v1/jobs", {"table": "t"}, 400, "dataset"),
        ("POST", "/v1/jobs", {"table": "t", "shared": "relative/*"}, 400, "absolute"),
        ("POST", "/v1/jobs", {"table": "t", "shared": "/a", "local": "/a"}, 400, "only one"),
        ("POST", "/v1/jobs", {"table": "t", "dataset": "d", "uniqe": True}, 400, "uniqe"),
    ],
    ids=lambda value: str(value)[:30],
)
def test_mistakes_are_named(api, method, target, body, status, named):
    assert named in api.call(method, target, body, status=status)["error"]


def test_requests_that_are_malformed_oversized_or_cut_short(api, shared_cluster):
    assert send(api, "hello\r\n\r\n").startswith(b"HTTP/1.1 400")
    assert send(api, f"GET /{'a' * 70_000} HTTP/1.1\r\n\r\n").startswith(b"HTTP/1.1 431")
    assert send(api, "GET /v1/tables/http/keys HTTP/1.0\r\nTOKEN\r\n\r\n").startswith(b"HTTP/1.1 505")
    upload = "PUT /v1/tables/http-cut HTTP/1.1\r\nTOKEN\r\nContent-Length: {}\r\n\r\na\nb\n"
    assert send(api, upload.format(2**31)).startswith(b"HTTP/1.1 413")
    assert send(api, upload.format(100)) == b""
    assert "http-cut" not in table_names(shared_cluster)
    assert send(api, "GET /v1/tables HTTP/1.1\r\nTOKEN\r\n\r\n" * 3).count(b"HTTP/1.1 200") == 3


def test_silent_connections_do_not_keep_callers_out(api):
    with contextlib.ExitStack() as stack:
        silent = [stack.enter_context(contextlib.closing(api.connect())) for _ in range(100)]
        for connection in silent:
            connection.connect()
        api.get("/v1/tables")
        # The first made room, long before the last has timed out.
        assert silent[0].sock.recv(1) == b""
        silent[-1].request("GET", "/")
        assert silent[-1].getresponse().status == 200


def test_metrics(api):
    families = text_string_to_metric_families(api.get("/metrics").decode())
    values = {(s.name, *sorted(s.labels.values())): s.value for family in families for s in family.samples}
    assert [values["prefixsort_node_up", node["name"]] for node in api.get("/v1/cluster")["nodes"]] == [1] * 4
    assert values["prefixsort_table_keys", "http"] == len(KEYS)
    assert values["prefixsort_jobs", "committed"] >= 1
    assert values["prefixsort_node_sent_bytes_total", "n1", "upkeep"] > 0


def test_https_and_a_stream_that_breaks_off(cluster):
    cluster.down()
    cluster.file.write_text(json.dumps(json.loads(cluster.file.read_text()) | {"tls": True}))
    cluster.up()
    api = Api(cluster)
    assert api.tls and send(api, "GET /v1/tables HTTP/1.1\r\n\r\n")[:4] != b"HTTP"
    submit(cluster, "t", keys=[b"a" * 1000] * 50_000 + KEYS)
    assert api.get("/v1/tables/t/keys?prefix=org") == as_lines(key for key in KEYS if key.startswith(b"org"))
    response = api.open("GET", "/v1/tables/t/keys")
    cluster.kill("n0")
    with pytest.raises((http.client.IncompleteRead, OSError)):
        response.read()

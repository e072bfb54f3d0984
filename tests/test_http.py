"""The HTTP API and the metrics."""

import base64
import contextlib
import gzip
import http.client
import json
import re
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

import pytest
from cluster_fixture import wait_until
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
        for method in set(operations) - {"parameters"} if path != "/healthz" else []:
            for wrong in ["", "Bearer ", f"Bearer {api.token[:-1]}", f"Bearer {api.token[:-1]}?"]:
                api.call(method.upper(), path.replace("{table}", "http"), None, {"Authorization": wrong}, 401)
    assert api.get("/v1/tables/http")["keys"] == len(KEYS)


def test_the_read_only_token_allows_only_gets_and_not_of_takedowns(api, shared_cluster):
    token = (shared_cluster.folder / "secrets" / "read-only-token").read_text().strip()
    reader = {"Authorization": f"Bearer {token}"}
    job = api.get("/v1/tables/http")["job"]
    for path, operations in SPECIFICATION["paths"].items():
        target = path.format(table="http", job=job, part=0, takedown=1, name="x")
        target += "?url=example.org" * path.endswith("/cdx") + "?from=1" * path.endswith("/changes")
        for method in set(operations) - {"parameters"}:
            allowed = method == "get" and not any(word in path for word in ("takedowns", "tokens", "backups"))
            api.call(method.upper(), target, None, reader, 200 if allowed else 403)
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
        ("GET", "/v1/tables/http/keys?limit=-1", None, 400, "limit"),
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


@pytest.mark.parametrize("sent", ["", "GET /", "GET /v1/tables HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n"])
def test_idle_connections_do_not_keep_callers_out(api, sent):
    host, port = api.address.split(":")
    with contextlib.ExitStack() as stack:
        for _ in range(300):
            last = stack.enter_context(socket.create_connection((host, int(port)), timeout=30))
            last.sendall(sent.format(api.token).encode())
        patient = stack.enter_context(socket.create_connection((host, int(port)), timeout=30))
        patient.sendall(b"GET / HTTP/1.1\r\n")
        api.get("/v1/tables")
        # So that answer did not have to wait until the idle ones timed out.
        patient.sendall(b"\r\n")
        assert patient.recv(12) == b"HTTP/1.1 200"


def scrape(api, path="/metrics"):
    families = text_string_to_metric_families(api.get(path).decode())
    return {(s.name, *sorted(s.labels.values())): s.value for family in families for s in family.samples}


def test_metrics(api):
    before = scrape(api, "/metrics/node")
    api.get("/v1/tables/http/keys?prefix=a")
    api.get("/v1/tables/absent/keys?prefix=a", status=404)
    assert api.run_job("POST", "/v1/jobs", {"table": "http-unmade", "shared": "/absent"})["state"] == "failed"
    values = scrape(api)
    for name, growth in [("duration_seconds_count", 1), ("errors_total", 0)]:
        assert values[f"prefixsort_lookup_{name}", "n2"] == before[f"prefixsort_lookup_{name}", "n2"] + growth
    assert values["prefixsort_node_disk_free_bytes", "n2"] > 0
    committed = api.get("/v1/tables/http")["committed_unix_ms"] / 1e3
    assert values["prefixsort_table_last_commit_timestamp_seconds", "http"] == committed
    assert values["prefixsort_table_last_job_duration_seconds", "http"] > 0
    assert [values["prefixsort_table_last_job_failed", name] for name in ["http", "http-unmade"]] == [0, 1]
    assert values["prefixsort_leader_up",] == 1 and values["prefixsort_etcd_alarm", "NOSPACE"] == 0
    assert [values["prefixsort_node_up", node["name"]] for node in api.get("/v1/cluster")["nodes"]] == [1] * 4
    assert values["prefixsort_table_keys", "http"] == len(KEYS)
    assert values["prefixsort_jobs", "committed"] >= 1
    assert values["prefixsort_node_sent_bytes_total", "n1", "upkeep"] > 0


def test_https_and_a_stream_that_breaks_off(cluster):
    cluster.down()
    cluster.file.write_text(json.dumps(json.loads(cluster.file.read_text()) | {"tls": True}))
    cluster.up()
    api = Api(cluster)
    assert api.tls
    for request in ["GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n", "hello\r\n\r\n"]:
        host, port = api.address.split(":")
        api.tls.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
        plain = socket.create_connection((host, int(port)), timeout=30)
        with api.tls.wrap_socket(plain, server_hostname=host, suppress_ragged_eofs=False) as connection:
            connection.sendall(request.encode())
            assert connection.makefile("rb").read().endswith(b"}\n")
    assert send(api, "GET /v1/tables HTTP/1.1\r\n\r\n")[:4] != b"HTTP"
    submit(cluster, "t", keys=[b"a" * 1000] * 50_000 + KEYS)
    assert api.get("/v1/tables/t/keys?prefix=org") == as_lines(key for key in KEYS if key.startswith(b"org"))
    response = api.open("GET", "/v1/tables/t/keys")
    cluster.kill("n0")
    with pytest.raises((http.client.IncompleteRead, OSError)):
        response.read()


CHUNKS = "2\r\nz\n\r\n0\r\n\r\n"


@pytest.mark.parametrize(
    "headers, body, status, named",
    [
        ([], "", 411, "Content-Length"),
        ([], "z\n", 411, "Content-Length"),
        (["Content-Length: 2", "Content-Range: bytes 500-501/502"], "z\n", 400, "Content-Range"),
        (["Transfer-Encoding: identity"], "z\n", 400, "chunked"),
        (["Transfer-Encoding:"], "z\n", 400, "chunked"),
        (["Transfer-Encoding: identity", "Content-Length: 2"], "z\n", 400, "not both"),
        (["Content-Length: 2", "Transfer-Encoding: chunked"], CHUNKS, 400, "Transfer-Encoding"),
        (["Transfer-Encoding: chunked, gzip"], CHUNKS, 400, "chunked"),
        (["Transfer-Encoding: chunked, chunked"], CHUNKS, 501, "chunked"),
        (["Transfer-Encoding: gzip, chunked"], CHUNKS, 501, "chunked"),
        (["Transfer-Encoding: gzip", "Transfer-Encoding: chunked"], CHUNKS, 501, "chunked"),
        (["Transfer-Encoding: chunked"], "z\n\r\n\r\n", 400, "chunk"),
        (["Content-Length: 2", "Content-Length: 1"], "z\n", 400, "Content-Length"),
        (["Content-Length: -2"], "z\n", 400, "Content-Length"),
        (["Content-Length: 2", "Content-Encoding: br"], "z\n", 415, "br"),
        (["Content-Length: 2", "Content-Encoding: aws-chunked"], "z\n", 415, "aws-chunked"),
        (["Content-Length: 2", "Content-Encoding: gzip", "Content-Encoding: gzip"], "z\n", 415, "gzip, gzip"),
        (["Content-Length: 2", "Content-Encoding: gzip"], "z\n", 400, "gzip"),
        (["Content-Length: 0", "Content-Encoding: zstd"], "", 400, "zstd"),
        (["Content-Length: 2", "Content-Type: multipart/form-data; boundary=x"], "z\n", 415, "multipart"),
        (["Content-Length: 2", "Expect: more"], "z\n", 417, "Expect"),
        (["Content-Length: 2", "Host: a", "Host: b"], "z\n", 400, "Host"),
    ],
    ids=str,
)
def test_a_body_that_is_not_plainly_the_whole_input_starts_no_job(api, headers, body, status, named):
    jobs = api.get("/v1/jobs")["jobs"]
    answer = send(api, "\r\n".join(["PUT /v1/tables/http HTTP/1.1", "TOKEN", *headers, "", body])).decode()
    assert answer.startswith(f"HTTP/1.1 {status}") and named in answer.partition("\r\n\r\n")[2]
    assert [job["job"] for job in api.get("/v1/jobs")["jobs"]] == [job["job"] for job in jobs]


@pytest.mark.parametrize("version, coding", [("1.1", "identity"), ("1.0", "chunked")])
def test_a_body_of_unclear_length_is_not_taken_for_a_request(api, version, coding):
    start = f"HTTP/{version}\r\nTransfer-Encoding: {coding}"
    inner = "GET /v1/tables HTTP/1.1\r\nTOKEN\r\n\r\n"
    answer = send(api, f"GET /v1/tables {start}\r\nConnection: keep-alive\r\nTOKEN\r\n\r\n{inner}")
    assert re.findall(rb"HTTP/1.1 (\d+)", answer) == [b"400"]


@pytest.mark.parametrize("coding", ["identity", "gzip", "X-Gzip", "zstd"])
def test_content_encodings(api, coding):
    packer = {"identity": "cat", "X-Gzip": "gzip"}.get(coding, coding)
    body = subprocess.run([packer], input=b"b\na\n", capture_output=True, check=True).stdout
    job = api.call("PUT", f"/v1/tables/http-{coding}", body, {"Content-Encoding": coding}, 202)["job"]
    assert api.get(f"/v1/jobs/{job}?wait=60s")["state"] == "committed"
    assert api.get(f"/v1/tables/http-{coding}/keys") == b"a\nb\n"


def test_a_proxy_may_send_the_whole_url(api):
    assert api.get(f"http://{api.address}/v1/tables/http/keys?prefix=%3C") == b"<script>\n"


@pytest.mark.parametrize("limit", [0, 1, 100, 5_000, 10**9])
def test_limit(api, limit):
    assert api.get(f"/v1/tables/http/keys?limit={limit}") == as_lines(KEYS[:limit])
    found = api.get(f"/v1/tables/http/keys?prefix=o&limit={limit}")
    assert found == as_lines([key for key in KEYS if key.startswith(b"o")][:limit])


def test_head_is_get_without_the_body(api):
    paths = ["/", "/healthz", "/v1/tables", "/v1/tables/http", "/v1/tables/absent", "/v1/tables/http/parts/1"]
    paths += [f"/v1/tables/http/keys{query}" for query in ["", "?prefix=a", "?prefix=o"]]
    with contextlib.closing(api.connect()) as connection:
        for path in paths:
            heads = []
            for method in ["HEAD", "GET"]:
                connection.request(method, path, headers={"Authorization": f"Bearer {api.token}"})
                response = connection.getresponse()
                assert bool(response.read()) == (method == "GET") and not response.will_close
                heads.append((response.status, set(response.headers), response.headers["Content-Type"]))
            assert heads[0] == heads[1]


def test_a_password_or_a_cookie_may_carry_the_token_of_a_read(api):
    for token, status in [(api.token, 200), ("wrong", 401)]:
        basic = {"Authorization": "Basic " + base64.b64encode(f"pywb:{token}".encode()).decode()}
        for headers in [basic, {"Authorization": "", "Cookie": f"a=b; cdx_auth_token={token}"}]:
            api.get("/v1/tables", headers=headers, status=status)
            api.call("DELETE", "/v1/tables/http", headers=headers, status=401)


def test_an_alarm_of_etcd_shows_in_the_metrics(cluster):
    config = json.loads(cluster.file.read_text())
    secrets = cluster.folder / config["secrets"]
    tls = ssl.create_default_context(cafile=secrets / "ca.pem")
    tls.load_cert_chain(secrets / "cert.pem", secrets / "key.pem")
    etcd = http.client.HTTPSConnection(config["etcd"][0]["address"], context=tls)
    etcd.request("POST", "/v3/maintenance/alarm", json.dumps({"action": "ACTIVATE", "alarm": "NOSPACE"}))
    assert etcd.getresponse().status == 200
    assert scrape(Api(cluster))["prefixsort_etcd_alarm", "NOSPACE"] == 1


def test_health(cluster):
    name = min({"n0", "n1"} - {cluster.leader()})
    api = Api(cluster, node=int(name[1:]))
    api.token = ""
    assert api.get("/healthz") == {"status": "ok"}
    cluster.kill(cluster.leader(), "etcd-m0", "etcd-m1")
    wait_until(lambda: api.open("GET", "/healthz").status == 503, "the loss of the leader to show")
    values = scrape(Api(cluster, node=int(name[1:])))
    assert values["prefixsort_leader_up",] == values["prefixsort_etcd_up",] == 0
    cluster.up()
    wait_until(lambda: api.open("HEAD", "/healthz").status == 200, "the new leader to show")


def test_look_ups_pass_stalled_downloads_and_long_waits(cluster):
    submit(cluster, "t", keys=[b"a" * 1000] * 50_000 + KEYS)
    api = Api(cluster)
    authorization = {"Authorization": f"Bearer {api.token}"}
    loading = cluster.start("submit", "u", stdin=subprocess.PIPE)
    job = loading.stderr.readline().split()[1].decode()
    with contextlib.ExitStack() as stack:
        for target in ["/v1/tables/t/keys", "/v1/tables/t/keys?prefix=a"] * 100:
            connection = stack.enter_context(contextlib.closing(api.connect()))
            connection.request("GET", target, headers=authorization)
        wait_until(lambda: api.open("GET", "/v1/tables/t/keys").status == 503, "all transfers to be taken")
        for prefix in [b"org,host2)", b"<", b"org"]:
            found = api.get("/v1/tables/t/keys?" + urlencode({"prefix": prefix}))
            assert found == as_lines(key for key in KEYS if key.startswith(prefix))
        for _ in range(200):
            connection = stack.enter_context(contextlib.closing(api.connect()))
            connection.request("GET", f"/v1/jobs/{job}?wait=60s", headers=authorization)
        assert api.get("/v1/tables/t/keys?prefix=%3C") == b"<script>\n"
        assert api.get(f"/v1/jobs/{job}")["state"] == "loading"
    loading.communicate(b"a\n", timeout=60)


def tag_of(api, table):
    return api.open("HEAD", f"/v1/tables/{table}").headers["ETag"]


def test_conditional_reads(api):
    tag = tag_of(api, "http")
    for path in ["", "/keys", "/keys?prefix=a", "/parts/0", "/cdx?url=example.org&gzip=true", "@1/keys"]:
        for header, value, status in [
            ("If-Match", f'"other", {tag}', 200),
            ("If-Match", "*", 200),
            ("If-Match", '"other"', 412),
            ("If-Match", f"W/{tag}", 412),
            ("If-None-Match", '"other"', 200),
            ("If-None-Match", f"W/{tag}", 304),
            ("If-None-Match", "*", 304),
            ("If-None-Match", tag.strip('"'), 400),
        ]:
            response = api.open("GET", f"/v1/tables/http{path}", headers={header: value})
            assert (response.status, response.headers["ETag"]) == (status, tag if status < 400 else None)
    unchanged = "GET /v1/tables/http/keys HTTP/1.1\r\nTOKEN\r\nIf-None-Match: *\r\n\r\n"
    assert re.fullmatch(rb"(HTTP/1.1 304 (.+\n)+?\r\n){2}", send(api, unchanged * 2))


def test_conditional_changes(api):
    path = "/v1/tables/http-guarded"

    def put(body, headers):
        return api.get(f"/v1/jobs/{api.call('PUT', path, body, headers, 202)['job']}?wait=60s")["state"]

    api.call("PUT", path, b"x\n", {"If-Match": "*"}, 412)
    assert put(b"a\n", {"If-None-Match": "*"}) == "committed"
    first = tag_of(api, "http-guarded")
    assert put(b"b\n", {"If-Match": first}) == "committed"
    for headers in [{"If-None-Match": "*"}, {"If-Match": first}, {"If-Match": ""}]:
        api.call("PUT", path, b"x\n", headers, 412)
        api.call("DELETE", path, None, headers, 412)
    api.call("DELETE", f"{path}?if_version=1", status=412)
    api.call("POST", f"{path}/rollback", None, {"If-Match": first}, 400)
    assert api.get(f"{path}/keys") == b"b\n"

    assert [version["current"] for version in api.get(f"{path}/versions")["versions"]] == [False, True]
    assert api.call("POST", f"{path}/rollback")["current"] == 1
    api.call("DELETE", path, None, {"If-Match": first})
    assert put(b"c\n", {}) == "committed"
    api.call("DELETE", path, None, {"If-Match": first}, 412)


def test_a_merge_is_conditional_too(api):
    api.run_job("PUT", "/v1/tables/http-merged", b"a\nb\n")
    path, condition = "/v1/tables/http-merged/merge?remove=a", {"If-Match": tag_of(api, "http-merged")}
    job = api.call("POST", path, b"c\n", condition, 202)["job"]
    assert api.get(f"/v1/jobs/{job}?wait=60s")["version"] == 2
    assert api.get(f"/v1/jobs/{job}/report")["changed"] == {"added": 1, "removed": 1}
    api.call("POST", path, b"d\n", condition, 412)
    assert api.get("/v1/tables/http-merged/keys") == b"b\nc\n"


def test_of_racing_conditional_writers_one_wins(api):
    def create(number):
        response = api.open("PUT", "/v1/tables/http-raced", b"%d\n" % number, {"If-None-Match": "*"})
        assert response.status in (202, 412)
        return response.status == 202 and api.get(f"/v1/jobs/{json.load(response)['job']}?wait=60s")["state"]

    with ThreadPoolExecutor(8) as pool:
        states = list(pool.map(create, range(8)))
    assert states.count("committed") == 1
    assert api.get("/v1/tables/http-raced/keys") == b"%d\n" % states.index("committed")


def test_a_long_body_is_stored_as_it_comes_and_commits_only_if_it_is_whole(cluster):
    api = Api(cluster)
    api.run_job("PUT", "/v1/tables/t", b"old\n")
    body, target = as_lines(KEYS * 8), "/v1/tables/t?request_id=r"

    def states():
        return sorted(job["state"] for job in api.get("/v1/jobs")["jobs"])

    def chunks():
        return set(cluster.folder.glob("n*/**/*chunk*"))

    # Each ends between two lines, or two gzip members, so only HTTP can tell that more was to come.
    ended = ["committed"]
    for sent in [body, gzip.compress(body, 0) * 2]:
        before = chunks()
        with contextlib.closing(api.connect()) as connection:
            headers = {"Authorization": f"Bearer {api.token}", "Content-Length": len(sent) + 1}
            connection.request("PUT", target, sent, headers)
            wait_until(lambda: chunks() - before, "chunks of the unfinished body")
            assert states() == [*ended, "loading"]
        ended.append("failed")
        wait_until(lambda: states() == ended, "the load to end")
        assert read(cluster, "t") == [b"old"]

    job = api.run_job("PUT", target, body)
    assert job["state"] == "committed" and read(cluster, "t") == sorted(KEYS * 8)
    # These two are answered without reading the keys, but only once all of the body is in.
    assert api.call("PUT", target, body, status=202)["job"] == job["job"]
    api.call("PUT", "/v1/tables/t", body, {"If-None-Match": "*"}, 412)

"""A MinIO server on loopback, and a proxy in front of it that a test can make misbehave."""

import contextlib
import http.client
import http.server
import os
import shutil
import socket
import subprocess
from pathlib import Path

import boto3
import botocore.config
import botocore.handlers
import pytest
from cluster_fixture import REPOSITORY, wait_until
from local_server import LocalServer

MINIO = shutil.which("minio", path=f"{REPOSITORY}/build/stores/bin:{os.environ['PATH']}")
ACCESS_KEY, SECRET_KEY = "tester", "not/a+secret"
BUCKET = "crawl"


def node_environment(endpoint, **changes):
    """Names every variable, so that none comes from the machine and no request can go to AWS."""
    return {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_ENDPOINT_URL_S3": endpoint,
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "AWS_SESSION_TOKEN": "",
        "AWS_REGION": "us-east-1",
        "AWS_CA_BUNDLE": "",
        "AWS_SHARED_CREDENTIALS_FILE": "",
        "AWS_PROFILE": "",
    } | changes


def reserve_port():
    """A socket that refuses connections. A server may listen on its port, but the kernel gives it to none."""
    held = socket.socket()
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    held.bind(("127.0.0.1", 0))
    return held


class Minio:
    """Has one bucket. Tests reach it with boto3, a client that shares no code with prefixsort's."""

    def __init__(self, folder, tls=False):
        if not MINIO:
            pytest.skip("needs MinIO: run scripts/setup-stores")
        self.folder = Path(folder)
        self.folder.mkdir(exist_ok=True)
        self.reservation = reserve_port()
        self.port = self.reservation.getsockname()[1]
        self.endpoint = f"{'https' if tls else 'http'}://127.0.0.1:{self.port}"
        self.certificate = self.folder / "public.crt"
        if tls:
            request = "openssl req -x509 -newkey rsa:2048 -nodes -keyout private.key -out public.crt"
            names = ["-subj", "/CN=minio", "-addext", "subjectAltName=IP:127.0.0.1"]
            subprocess.run([*request.split(), *names], cwd=self.folder, check=True, capture_output=True)
        self.client = boto3.client(
            "s3",
            endpoint_url=self.endpoint,
            aws_access_key_id=ACCESS_KEY,
            aws_secret_access_key=SECRET_KEY,
            region_name="us-east-1",
            verify=str(self.certificate) if tls else None,
            config=botocore.config.Config(proxies={}, retries={"max_attempts": 0}),
        )
        # After "Expect: 100-continue" with an empty body, this boto3 and MinIO wait for each other for 30 s.
        self.client.meta.events.unregister("before-call.s3", botocore.handlers.add_expect_header)

    def __enter__(self):
        settings = {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY}
        settings |= {"HOME": str(self.folder), "PATH": os.environ["PATH"]}
        settings |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
        words = ["server", "--quiet", "--address", f"127.0.0.1:{self.port}", "--certs-dir", ".", "data"]
        with (self.folder / "minio.log").open("a") as log:
            self.process = subprocess.Popen(
                [str(MINIO), *words], cwd=self.folder, env=settings, stdout=log, stderr=log
            )

        def make_bucket():
            with contextlib.suppress(botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
                return self.client.create_bucket(Bucket=BUCKET)

        try:
            wait_until(make_bucket, "MinIO", timeout=60)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        self.reservation.close()

    def put(self, key, data):
        self.client.put_object(Bucket=BUCKET, Key=key, Body=data)

    def get(self, key):
        return self.client.get_object(Bucket=BUCKET, Key=key)["Body"].read()

    def delete(self, key):
        self.client.delete_object(Bucket=BUCKET, Key=key)

    def keys(self, prefix):
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix)
        return [item["Key"] for page in pages for item in page.get("Contents", [])]


class Proxy(LocalServer):
    """`meddle(request)` sees each request first. It may return "busy", "drop", "cut" (in mid-body), or
    "lose" (the answer, after the server has acted), or a status, headers and body to answer with itself."""

    def __init__(self, minio):
        super().__init__(ProxyHandler)
        self.minio = minio
        self.reset()

    def reset(self):
        self.meddle = lambda request: None
        self.requests = []


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Proxy

    def relay(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.command, self.path, self.headers.get("Range")))
        fault = self.server.meddle(self)
        if isinstance(fault, tuple):
            return self.answer(*fault)
        if fault == "busy":
            return self.send_error(503)
        self.close_connection = fault in ("drop", "cut", "lose")
        if fault == "drop":
            return None
        response, data = self.ask_server()
        if fault == "lose":
            return None
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            if name.lower() not in ("transfer-encoding", "content-length"):
                self.send_header(name, value)
        length = response.getheader("Content-Length", "0") if self.command == "HEAD" else str(len(data))
        self.send_header("Content-Length", length)
        self.end_headers()
        return self.wfile.write(data[: len(data) // 2] if fault == "cut" else data)

    def ask_server(self):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.server.minio.port)) as upstream:
            upstream.request(self.command, self.path, self.body, dict(self.headers))
            response = upstream.getresponse()
            return response, response.read()

    def forward(self):
        """The server's own status, headers and body, for `meddle` to change and return."""
        response, data = self.ask_server()
        headers = {name.lower(): value for name, value in response.getheaders()}
        headers.pop("transfer-encoding", None)
        if self.command != "HEAD":
            headers.pop("content-length", None)
        return response.status, headers, data

    def answer(self, status, headers, body):
        self.send_response_only(status)
        length = {} if "content-length" in headers else {"Content-Length": str(len(body))}
        for name, value in (headers | length).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

    def log_message(self, *_):
        pass

"""Garage and `rclone serve s3` on loopback. Each has the bucket of s3_fixture.py."""

import contextlib
import os
import shutil
import socket
import subprocess

import boto3
import botocore.config
import pytest
from cluster_fixture import REPOSITORY, wait_until
from s3_fixture import BUCKET, reserve_port

ACCESS_KEY, SECRET_KEY = "GK" + "1" * 24, "2" * 64  # Garage takes no other form


def find(name):
    if not (program := shutil.which(name, path=f"{REPOSITORY}/build/stores/bin:{os.environ['PATH']}")):
        pytest.skip(f"needs {name}: run scripts/setup-stores")
    return program


@contextlib.contextmanager
def serving(folder, port, *words):
    """Yields the endpoint, and a client that shares no code with prefixsort's."""

    def listens():
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return True

    with (folder / "server.log").open("w") as log:
        server = subprocess.Popen(words, cwd=folder, env={"HOME": str(folder)}, stdout=log, stderr=log)
    try:
        wait_until(listens, words[0], timeout=60)
        endpoint = f"http://127.0.0.1:{port}"
        config = botocore.config.Config(proxies={}, region_name="us-east-1")
        keys = {"aws_access_key_id": ACCESS_KEY, "aws_secret_access_key": SECRET_KEY}
        yield endpoint, boto3.client("s3", endpoint_url=endpoint, config=config, **keys)
    finally:
        server.kill()
        server.wait()


@contextlib.contextmanager
def garage(folder):
    program = [find("garage"), "-c", str(folder / "garage.toml")]

    def run(words):
        return subprocess.run([*program, *words.split()], capture_output=True, text=True, check=True).stdout

    with reserve_port() as one, reserve_port() as other:
        rpc, api = one.getsockname()[1], other.getsockname()[1]
        (folder / "garage.toml").write_text(f"""
            metadata_dir = "{folder}/meta"
            data_dir = "{folder}/data"
            db_engine = "sqlite"
            replication_factor = 1
            rpc_bind_addr = "127.0.0.1:{rpc}"
            rpc_public_addr = "127.0.0.1:{rpc}"
            rpc_secret = "{"a" * 64}"
            [s3_api]
            s3_region = "us-east-1"
            api_bind_addr = "127.0.0.1:{api}"
        """)
        with serving(folder, api, *program, "server") as served:
            run(f"layout assign -z z -c 1G {run('node id -q').partition('@')[0]}")
            run("layout apply --version 1")
            run(f"key import --yes -n tester {ACCESS_KEY} {SECRET_KEY}")
            run(f"bucket create {BUCKET}")
            run(f"bucket allow {BUCKET} --read --write --key {ACCESS_KEY}")
            yield served


@contextlib.contextmanager
def rclone(folder):
    program = find("rclone")
    (folder / "data" / BUCKET).mkdir(parents=True)
    with reserve_port() as held:
        port = held.getsockname()[1]
        options = "--addr", f"127.0.0.1:{port}", "--auth-key", f"{ACCESS_KEY},{SECRET_KEY}"
        with serving(folder, port, program, "serve", "s3", *options, "data") as served:
            yield served

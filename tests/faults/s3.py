"""A MinIO server on the router, where every machine reaches it through its own link."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import boto3
import botocore.config
import botocore.exceptions

from .network import subnet
from .record import await_true

BUCKET = "crawl"
PORT = 9000
USER, PASSWORD = "tester", "not-a-secret"
# Names every variable, so that none comes from the machine.
NODE_ENVIRONMENT = {
    "AWS_ENDPOINT_URL_S3": f"http://{subnet(0)}.1:{PORT}",
    "AWS_ACCESS_KEY_ID": USER,
    "AWS_SECRET_ACCESS_KEY": PASSWORD,
    "AWS_SESSION_TOKEN": "",
    "AWS_REGION": "us-east-1",
    "AWS_CA_BUNDLE": "",
}


class Bucket:
    """The server ends with the run's namespaces."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir()
        path = f"{Path(__file__).resolve().parents[2]}/build/stores/bin:{os.environ['PATH']}"
        if not (minio := shutil.which("minio", path=path)):
            raise FileNotFoundError("this case needs MinIO: run scripts/setup-stores")
        settings = {"MINIO_ROOT_USER": USER, "MINIO_ROOT_PASSWORD": PASSWORD, "HOME": str(folder)}
        settings |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "PATH": path}
        with (folder / "minio.log").open("w") as log:
            words = [minio, "server", "--quiet", "--address", f":{PORT}", "data"]
            subprocess.Popen(words, cwd=folder, env=settings, stdout=log, stderr=log)
        self.client = boto3.client(
            "s3",
            endpoint_url=f"http://127.0.0.1:{PORT}",
            aws_access_key_id=USER,
            aws_secret_access_key=PASSWORD,
            region_name="us-east-1",
            config=botocore.config.Config(proxies={}),
        )
        await_true(self._create, "MinIO")

    def _create(self) -> object:
        with contextlib.suppress(botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
            return self.client.create_bucket(Bucket=BUCKET)
        return None

    def keys(self, prefix: str) -> list[str]:
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix)
        return [item["Key"] for page in pages for item in page.get("Contents", [])]

    def get(self, key: str) -> bytes:
        return bytes(self.client.get_object(Bucket=BUCKET, Key=key)["Body"].read())

    def mirror(self, folder: Path, prefix: str) -> None:
        """Makes the objects under `prefix` equal the files, and leaves those alone that do already."""
        files, old = {prefix + path.name: path for path in folder.iterdir()}, set(self.keys(prefix))
        for key in old - set(files):
            self.client.delete_object(Bucket=BUCKET, Key=key)
        for key, path in files.items():
            if key not in old or self.get(key) != path.read_bytes():
                self.client.put_object(Bucket=BUCKET, Key=key, Body=path.read_bytes())

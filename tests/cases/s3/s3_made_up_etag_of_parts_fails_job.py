"""MinIO runs with --no-compat, and an object is uploaded in parts with neither a checksum nor Content-MD5.
Its ETag is made up, but the object is sound, so a job must commit. In the control, the parts have
Content-MD5."""

import os
from pathlib import Path

import botocore.handlers
import s3_fixture
from s3_fixture import BUCKET, node_environment

from cases.rig.basics import ROOT, need
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3


def show(control, may_refuse=False):
    need(s3_fixture.MINIO, "MinIO: run scripts/setup-stores")
    Path("server").write_text(f'#!/bin/sh\nexec "{s3_fixture.MINIO}" --no-compat "$@"\n')
    os.chmod("server", 0o755)
    s3_fixture.MINIO = ROOT + "/server"
    minio, _ = start_s3()
    if not control:
        add_md5 = botocore.handlers.conditionally_calculate_md5
        minio.client.meta.events.unregister("before-call.s3.UploadPart", add_md5)
    text, place = url_text("a", 2_000), {"Bucket": BUCKET, "Key": "keys"}
    place["UploadId"] = minio.client.create_multipart_upload(**place)["UploadId"]
    etag = minio.client.upload_part(**place, PartNumber=1, Body=text)["ETag"]
    parts = [{"PartNumber": 1, "ETag": etag}]
    minio.client.complete_multipart_upload(**place, MultipartUpload={"Parts": parts})
    c = LocalCluster(3, inputs=[f"s3://{BUCKET}/"], env=node_environment(minio.endpoint))
    status, _, said = c.attempt("submit", "t", "--shared", f"s3://{BUCKET}/keys")
    if status == 0:
        c.require_table("t", sorted_text(text))
    is_clear = all(words in said for words in (f"s3://{BUCKET}/keys", "--no-compat", "Content-MD5"))
    is_excused = may_refuse and is_clear and not control
    return status != 0 and not is_excused, f"submit exits {status}: {said[-220:]}"

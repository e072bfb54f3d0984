"""MinIO runs with its option --no-compat, under which an ETag looks like an MD5 but is random. A table is
exported to it, and a job reads the export. Nothing is damaged, and jobs on shared input succeed, so it must
commit. With `whole`, the object is put in one piece. In the control, MinIO runs without the option."""

import os
import urllib.request
from pathlib import Path

import s3_fixture
from s3_fixture import BUCKET, node_environment

from cases.rig.basics import ROOT, need
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3


def show(control, whole=False):
    need(s3_fixture.MINIO, "MinIO: run scripts/setup-stores")
    option = "" if control else "--no-compat"
    Path("server").write_text(f'#!/bin/sh\nexec "{s3_fixture.MINIO}" {option} "$@"\n')
    os.chmod("server", 0o755)
    s3_fixture.MINIO = ROOT + "/server"
    minio, _ = start_s3()
    root = f"s3://{BUCKET}/"
    c = LocalCluster(3, inputs=[root], outputs=[root], env=node_environment(minio.endpoint))
    text = sorted_text(url_text("a", 2_000))
    if whole:
        url = f"{minio.endpoint}/{BUCKET}/out/part-00000.txt"
        put = urllib.request.Request(url, text, {"Content-Type": "text/plain"}, method="PUT")
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(put).close()
    else:
        c.must("submit", "first", stdin=text)
        c.must("export", "first", root + "out", "--parts", 1, "--format", "text")
    assert minio.get("out/part-00000.txt") == text
    status, _, said = c.attempt("submit", "t", "--shared", root + "out/part-*")
    if status != 0:
        return True, f"the object is sound, and submit exits {status}: {said[-220:]}"
    c.require_table("t", text)
    return False, "it committed"

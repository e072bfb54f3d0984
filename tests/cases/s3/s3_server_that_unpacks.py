"""The server unpacks an object stored with Content-Encoding: gzip, unless the request accepts gzip. The
control's object lacks that header."""

import gzip

from s3_fixture import BUCKET

from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control):
    minio, proxy = start_s3()
    cluster = LocalCluster(4, memory="256M", inputs=["s3://crawl/in"], env=s3_env(proxy, signed=False))
    text = url_text("a", 60)
    header = {} if control else {"ContentEncoding": "gzip"}
    minio.client.put_object(Bucket=BUCKET, Key="in/a.gz", Body=gzip.compress(text), **header)
    wrong = []
    for kind, mark in (("weak", "W/"), ("strong", "")):

        def meddle(request):
            status, fields, packed = request.forward()
            if (
                request.command != "GET"
                or fields.get("content-encoding") != "gzip"
                or "gzip" in request.headers.get("accept-encoding", "")
            ):
                return status, fields, packed
            del request.headers["range"]
            status, fields, packed = request.forward()
            del fields["content-encoding"]
            return status, fields | {"etag": mark + fields["etag"]}, gzip.decompress(packed)

        proxy.meddle = meddle
        status, _, said = cluster.attempt("submit", kind, "--shared", "s3://crawl/in/*")
        if status != 0 and "changed while" in said:
            wrong.append(f"with a {kind} ETag it is said to have changed")
        if status == 0 and (table := cluster.must("cat", kind)) != sorted_text(text):
            wrong.append(f"with a {kind} ETag {len(table.splitlines())} of 60 keys commit")
    return bool(wrong), "; ".join(wrong) or "no wrong table, and no untrue message"

"""MinIO with its default settings holds a plain object whose ETag is its true MD5, which by chance has the
form of a UUID, as one in 64 has. A cache has one wrong byte in one stored range, and serves the whole object
rightly. The job must fail or commit the right keys. In the control, the object has one more line."""

import hashlib

from s3_fixture import BUCKET, node_environment

from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3


def show(control):
    minio, proxy = start_s3()
    minio.put("keys", text := url_text("a", 20_001 if control else 20_000))
    etag = minio.client.head_object(Bucket=BUCKET, Key="keys")["ETag"].strip('"')
    assert etag == hashlib.md5(text).hexdigest()
    line = text.splitlines()[10_000]
    c = LocalCluster(3, inputs=[f"s3://{BUCKET}/"], env=node_environment(proxy.endpoint))

    def meddle(request):
        status, fields, data = request.forward()
        if len(data) < len(text):
            data = data.replace(line, line.replace(b"example", b"dxample"))
        return status, fields, data

    proxy.meddle = meddle
    status, _, said = c.attempt("submit", "t", "--shared", f"s3://{BUCKET}/keys")
    if status != 0:
        assert "damaged" in said, said
        return False, "the job failed: " + said[-150:]
    out = c.must("cat", "t")
    return out != sorted_text(text), f"ETag {etag}: it committed, with {out.count(b'dxample')} damaged keys"

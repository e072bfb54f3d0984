"""An object has a KMS key and no checksum. A cache has a copy of it with one wrong byte, and serves that for
its URL, as caches do. The job must commit the true keys, or refuse. In the control, the copy is sound."""

from s3_fixture import BUCKET

from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control):
    minio, proxy = start_s3()
    minio.put("in/keys", text := url_text("a", 200_000))
    line = b"\n" + text.splitlines()[130_000] + b"\n"

    def meddle(request):
        status, fields, data = request.forward()
        if request.path == f"/{BUCKET}/in/keys" and not control:
            data = data.replace(line, line.replace(b"example", b"dxample"))
        return status, fields | {"x-amz-server-side-encryption": "aws:kms"}, data

    proxy.meddle = meddle
    c = LocalCluster(4, memory="256M", inputs=["s3://crawl/in"], env=s3_env(proxy, signed=True))
    status, _, said = c.attempt("submit", "t", "--shared", "s3://crawl/in/*")
    if status != 0:
        return control or "in/keys was damaged" not in said, f"refused: {said[-200:]}"
    got = c.must("cat", "t")
    return got != sorted_text(text), f"exit 0, with {got.count(b'dxample')} keys that are not in the input"

"""A cache in front of the server holds a copy of a large object with one wrong byte, and serves its ranges.
In the control, its copy is sound."""

import io

from s3_fixture import BUCKET, Proxy, node_environment

from cases.rig.basics import AT_END
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3


def show(control, in_parts=False, encryption=None, may_go_unchecked=False):
    minio, _ = start_s3()
    minio.put("in/keys", text := url_text("a", 200_000))
    if in_parts:
        minio.client.upload_fileobj(io.BytesIO(text), BUCKET, "in/keys")
    line = b"\n" + text.splitlines()[130_000] + b"\n"
    proxy = Proxy(minio)

    def meddle(request):
        status, fields, data = request.forward()
        if encryption:
            fields = dict(fields) | {"x-amz-server-side-encryption": encryption}
        return status, fields, data if control else data.replace(line, line.replace(b"example", b"dxample"))

    proxy.meddle = meddle
    AT_END.enter_context(proxy)
    env = node_environment(f"http://127.0.0.1:{proxy.server_port}")
    c = LocalCluster(4, memory="256M", inputs=["s3://crawl/in"], env=env)
    status, _, said = c.attempt("submit", "t", "--shared", "s3://crawl/in/*")
    if status != 0:
        assert not control, said[-200:]
        return "in/keys was damaged" not in said, f"refused: {said[-200:]}"
    got = c.must("cat", "t")
    if may_go_unchecked and not control:
        served = text.replace(line, line.replace(b"example", b"dxample"))
        return got != sorted_text(served) or "1 S3 object went unchecked" not in said, said[-200:]
    return got != sorted_text(text), f"exit 0, with {got.count(b'dxample')} keys that are not in the input"

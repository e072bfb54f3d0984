"""A cache in front of the server stores each range by itself, and one stored range of a plain object has a
wrong byte. The object's ETag is its MD5, and the manual says that such an object is compared with it, so the
job must fail or commit the right keys. With `by_host`, each host has its own cache, and that of one host has
a bad copy of the whole object. In the control, the caches are sound."""

from s3_fixture import BUCKET, Proxy, node_environment

from cases.rig.basics import AT_END
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3


def show(control, by_host=False):
    minio, proxy = start_s3()
    minio.put("keys", text := url_text("a", 200_000))
    lines = [b"\n" + line + b"\n" for line in text.splitlines()[10_000::20_000]]
    lines = lines if by_host else lines[6:7]
    c = LocalCluster(3, inputs=[f"s3://{BUCKET}/"], env=node_environment(proxy.endpoint))
    if by_host:
        proxy = AT_END.enter_context(Proxy(minio))
        c.env |= node_environment(proxy.endpoint)
        c.restart_gently("n2")
    stored: list[str] = []

    def meddle(request):
        status, fields, data = request.forward()
        span = request.headers.get("Range")
        if not stored and lines[0] in data and len(data) < len(text):
            stored.append(span)
        for line in lines if not control and (by_host or span in stored) else []:
            data = data.replace(line, line.replace(b"example", b"dxample"))
        return status, fields, data

    proxy.meddle = meddle
    status, _, said = c.attempt("submit", "t", "--shared", f"s3://{BUCKET}/keys")
    if status != 0:
        assert not control and "damaged" in said, said
        return False, "the job failed: " + said[-150:]
    out = c.must("cat", "t")
    return out != sorted_text(text), f"it committed, with {out.count(b'dxample')} damaged keys"

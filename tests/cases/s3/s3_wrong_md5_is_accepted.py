"""A cache before the server holds a copy with one wrong bit, so each read of it is damaged alike. The ETag
is the true MD5. In the control, the copy is sound."""

import hashlib

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control):
    minio, proxy = start_s3()
    texts = [url_text(str(n), 20) for n in range(40)]
    for n, text in enumerate(texts):
        minio.put(f"in/f{n:02}", text)
    reads = []

    def meddle(request):
        status, fields, data = request.forward()
        if request.command == "GET" and request.path.endswith("/in/f03") and status < 300:
            reads.append((request.headers.get("range"), fields["etag"]))
            if not control and request.headers["range"].startswith("bytes=0-"):
                data = data[:20] + bytes([data[20] ^ 0x40]) + data[21:]
        return status, fields, data

    proxy.meddle = meddle
    cluster = LocalCluster(4, memory="256M", inputs=["s3://crawl/in"], env=s3_env(proxy, signed=True))
    status, _, said = cluster.attempt("submit", "t", "--shared", "s3://crawl/in/*")
    whole = f"bytes=0-{len(texts[3]) - 1}", f'"{hashlib.md5(texts[3]).hexdigest()}"'
    assert whole in reads, f"the object was not read whole, or its ETag is no MD5: {reads}"
    if status != 0:
        assert not control, said[-200:]
        return False, said[-200:]
    wrong = set(cluster.must("cat", "t").splitlines()) - set(b"".join(texts).splitlines())
    return bool(wrong), f"committed, with these keys that are not in the input: {wrong}"

"""A gateway ignores Range, and streams each object whole in chunks, with status 200. In the control it
gives a length."""

import gzip

from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control):
    minio, proxy = start_s3()
    texts = [url_text(str(n), 5) for n in range(40)]
    for n, text in enumerate(texts):
        minio.put(f"in/f{n:02}", gzip.compress(text))

    def meddle(request):
        if request.command != "GET" or not request.headers.get("range", "").startswith("bytes=0-"):
            return request.forward()
        del request.headers["range"]
        status, fields, data = request.forward()
        if control:
            return status, fields, data
        head = f"HTTP/1.1 200 OK\r\netag: {fields['etag']}\r\nconnection: close\r\ntransfer-encoding: chunked"
        request.wfile.write(b"%s\r\n\r\n%x\r\n%s\r\n0\r\n\r\n" % (head.encode(), len(data), data))
        return "drop"

    proxy.meddle = meddle
    cluster = LocalCluster(4, memory="256M", inputs=["s3://crawl/in"], env=s3_env(proxy, signed=False))
    status, _, said = cluster.attempt("submit", "t", "--shared", "s3://crawl/in/*")
    if status != 0:
        return True, "every answer had the stored bytes, yet: " + said[-200:]
    return cluster.must("cat", "t") != sorted_text(b"".join(texts)), "committed"

"""A view is exported to S3, with exit 0, while the server refuses the listing of uploads that ends the
clearing of its notes. Lines are appended. The same command, as on the next night, must then refuse the
occupied target, as it does in the control, or else write the view as it is now.

In the variant `slow`, S3 refuses nothing, but one PUT of the note `files` arrives only after the export.
"""

import threading
import time

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3

DENIED: tuple[int, dict[str, str], bytes] = (403, {}, b"<Error><Code>AccessDenied</Code></Error>")


def show(control, slow=False):
    minio, proxy = start_s3()
    c = LocalCluster(3, memory="256M", outputs=["s3://crawl/out"], env=s3_env(proxy, True))
    c.must("submit", "t", stdin=url_text("night", 5000))
    c.must("append", "live", stdin=b"first\n")
    c.must("view", "create", "v", "t", "live")
    export = "export", "v", "s3://crawl/out/v", "--parts", 4
    held, ended = threading.Lock(), threading.Event()

    def meddle(request):
        if slow and request.command == "PUT" and request.path.endswith("/files") and held.acquire(False):
            ended.wait(100)
        return DENIED if not slow and request.command == "GET" and "uploads" in request.path else None

    if not control:
        proxy.meddle = meddle
    c.must(*export)
    ended.set()
    time.sleep(2)
    wrong = []
    for night in 2, 3:
        c.must("append", "live", stdin=b"night %d\n" % night)
        status, _, said = c.attempt(*export)
        is_new = b"".join(map(minio.get, minio.keys("out/v/part-"))) == c.must("cat", "v")
        wrong += [f"night {night} exits 0 with the old lines: {said}"] if status == 0 and not is_new else []
    return bool(wrong), "; ".join(wrong) or f"exit {status}: {said}"

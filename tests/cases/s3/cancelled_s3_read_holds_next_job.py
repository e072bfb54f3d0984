"""A job on a plain S3 object of 66 MB is cancelled while one node reads all of it for its MD5, at 1.2 MB/s.
`job cancel` stops a job, so the download must end, and the next job must not wait for it. In the control, the
link is that slow from the start, and the job is cancelled while the nodes read their ranges."""

import threading
import time

from s3_fixture import BUCKET, node_environment

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3


def show(control):
    minio, proxy = start_s3()
    minio.put("large", text := url_text("a", 1_200_000))
    minio.put("next", text[:20_000_000])
    root = f"s3://{BUCKET}/"
    c = LocalCluster(3, memory="64M", inputs=[root], env=node_environment(proxy.endpoint))
    is_slow, sent = threading.Event(), [0]

    def meddle(request):
        if request.command != "GET" or not request.path.endswith("/large"):
            return None
        status, fields, data = request.forward()
        if len(data) < (1 << 20 if control else len(text)):
            return status, fields, data
        is_slow.set()
        request.answer(status, fields | {"content-length": str(len(data))}, b"")
        for at in range(0, len(data), 120_000):
            sent[0] += request.wfile.write(memoryview(data)[at:][:120_000])
            time.sleep(0.1)
        raise ConnectionError("it has been answered")

    proxy.meddle = meddle
    job = c.detach("submit", "t", "--shared", root + "large")
    if not is_slow.wait(20):
        return False, "no node read all of the object"
    c.must("job", "cancel", job)
    before = sent[0]
    status, took = c.follow(c.detach("submit", "u", "--shared", root + "next"), 40)
    seen = f"after {took:.0f} s the next job is {status['state']}, waiting for {status['waiting_for']!r}"
    return took > 30, f"{seen}; {(sent[0] - before) / 1e6:.0f} MB were downloaded after the cancel"

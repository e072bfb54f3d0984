"""The client and the nodes crash as an export of a view to S3 begins to complete its uploads. The bucket's
rule then aborts those uploads, as docs/s3.md advises, and a crawler appends a line to the view's live table.
No file has appeared. The same command must make the export. In the control, nothing is appended."""

import threading

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3

EXPORT = ("export", "all", "s3://crawl/out/e", "--parts", 4)


def crash_in_export():
    minio, proxy = start_s3()
    c = LocalCluster(3, memory="256M", outputs=["s3://crawl/out"], env=s3_env(proxy, True))
    c.must("submit", "nightly", stdin=url_text("night", 5000))
    c.must("append", "live", stdin=b"first\n")
    c.must("view", "create", "all", "nightly", "live")
    publishing = threading.Event()

    def meddle(request):
        if request.command == "POST" and "uploadId" in request.path:
            publishing.set()
            return "busy"
        return None

    proxy.meddle = meddle
    client = c.spawn(*EXPORT)
    assert publishing.wait(60)
    client.kill()
    c.kill("n0", "n1", "n2")
    c.start_all()
    proxy.reset()
    return minio, c


def show(control):
    minio, c = crash_in_export()
    for key in (f"out/e/part-{number:05}.txt" for number in range(4)):
        for upload in minio.client.list_multipart_uploads(Bucket="crawl", Prefix=key)["Uploads"]:
            minio.client.abort_multipart_upload(Bucket="crawl", Key=key, UploadId=upload["UploadId"])
    if not control:
        c.must("append", "live", stdin=b"second\n")
    status, _, said = c.attempt(*EXPORT)
    if status != 0:
        status, _, said = c.attempt(*EXPORT)
    names = [key.split("/")[-1] for key in minio.keys("out/e/")]
    return status != 0 or "_SUCCESS" not in names, f"exit {status}: {said[-200:]}; the target has {names}"

"""The client and the nodes crash as an export of a view to S3 begins to complete its uploads. The view is
removed, and made anew of another table. Its export to that target must have the new view's keys, or be
refused. In the control, the new view has another name."""

import threading

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3

TARGET = "s3://crawl/out/e"


def show(control):
    minio, proxy = start_s3()
    c = LocalCluster(3, memory="256M", outputs=["s3://crawl/out"], env=s3_env(proxy, True))
    c.must("submit", "internal", stdin=url_text("internal", 5000))
    c.must("submit", "public", stdin=url_text("public", 5000))
    c.must("view", "create", "all", "internal")
    publishing = threading.Event()

    def meddle(request):
        if request.command == "POST" and "uploadId" in request.path:
            publishing.set()
            return "busy"
        return None

    proxy.meddle = meddle
    client = c.spawn("export", "all", TARGET, "--parts", 4)
    assert publishing.wait(60)
    client.kill()
    c.kill("n0", "n1", "n2")
    c.start_all()
    proxy.reset()

    c.must("view", "rm", "all")
    c.must("view", "create", view := "other" if control else "all", "public")
    status, _, said = c.attempt("export", view, TARGET, "--parts", 4)
    text = b"".join(map(minio.get, minio.keys("out/e/part-")))
    counts = {table: text.count(f"/{table}/".encode()) for table in ("internal", "public")}
    return status == 0 and text != c.must("cat", view), f"exit {status}: {said[-200:]}; it has {counts}"

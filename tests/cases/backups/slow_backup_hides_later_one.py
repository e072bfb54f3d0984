"""A backup's client is paused just as its backup appears. The place is copied, a key is taken down, and a
second backup is made. Then the first client goes on. `restore` from the copy must refuse, since the cluster
has made a later backup. In the control the first client ends before the second begins."""

import signal
import threading

from cases.rig.basics import wait
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3

OUT = "s3://crawl/out"


def show(control):
    minio, proxy = start_s3()
    c = LocalCluster(3, memory="256M", inputs=[OUT], outputs=[OUT], env=s3_env(proxy, True))
    c.must("submit", "t", stdin=b"open\nsecret\n")
    reached, paused = threading.Event(), threading.Event()

    def meddle(request):
        if request.command == "PUT" and "/out/place/index" in request.path:
            reached.set()
            paused.wait(10)

    proxy.meddle = meddle
    slow = c.spawn("backup", "t", OUT + "/place")
    assert reached.wait(60)
    if not control:
        slow.send_signal(signal.SIGSTOP)
    paused.set()
    assert wait(lambda: minio.keys("out/place/index-1.copy"), 60)
    assert not control or slow.wait(60) == 0
    for key in minio.keys("out/place/"):
        if ".prefixsort-" not in key:
            minio.put(key.replace("/place/", "/old/"), minio.get(key))
    c.must("takedown", "add", "t", "--prefix", "secret")
    c.must("merge", "t", stdin=b"tuesday\n")
    c.must("backup", "t", OUT + "/place")
    slow.send_signal(signal.SIGCONT)
    assert slow.wait(60) == 0

    status, _, said = c.attempt("restore", "copy", OUT + "/old")
    if status != 0:
        return "has since made" not in said, f"restore exits {status}: {said[-300:]}"
    return True, f"restore exits 0 with {c.keys('copy')}"

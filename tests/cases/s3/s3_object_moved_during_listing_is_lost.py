"""An object is moved from todo/ to done/, by copy and delete, while a job lists a pattern that matches both.
The control moves it just before the job. Skipped objects make the job list one prefix at a time."""

import threading
import time

from cases.rig.local import LocalCluster
from cases.rig.s3 import fill_a_page, s3_env, start_s3


def show(control):
    minio, proxy = start_s3()
    c = LocalCluster(3, inputs=["s3://crawl/in"], env=s3_env(proxy, True))
    for name in ("done/a", "todo/b", "todo/c"):
        minio.put(f"in/{name}", name[-1].encode() + b"\n")
    fill_a_page(minio, "in/.skipped/", pages=2)
    time.sleep(1.1)  # times in S3 have whole seconds
    once = threading.Lock()

    def move():
        if once.acquire(blocking=False):
            minio.put("in/done/b", b"b\n")
            minio.delete("in/todo/b")

    if control:
        move()
    proxy.meddle = lambda request: move() if "prefix=in%2Ftodo" in request.path else None
    status, _, said = c.attempt("submit", "t", "--shared", "s3://crawl/in/*/*")
    assert once.locked()
    if status != 0:
        return False, f"the job failed: {said[-300:]}"
    keys = c.keys("t")
    return keys != [b"a", b"b", b"c"], f"exit 0 with the keys {keys}"

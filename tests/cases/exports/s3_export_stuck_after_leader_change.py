"""An S3 export breaks off while it publishes; then a machine with fewer cores leads. The control's have as
many."""

import json
import os
import threading

from cases.rig.basics import need_cores
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control):
    cores = sorted(os.sched_getaffinity(0))
    need_cores(8)
    minio, proxy = start_s3()
    cluster = LocalCluster(
        3, outputs=["s3://crawl/out"], env=s3_env(proxy, signed=False), threads=None, memory="1G"
    )
    # As `cluster init` writes it for real hosts: each node counts its own cores.
    cluster.must("cluster", "sync")
    settings = json.loads(cluster.file.read_text())
    settings.pop("threads", None)
    cluster.file.write_text(json.dumps(settings))
    cluster.must("cluster", "sync")

    def restart(name, small=False):  # a node counts the cores that it may use
        os.sched_setaffinity(0, cores[:1] if small else cores[:8])
        cluster.restart_gently(name)
        os.sched_setaffinity(0, cores)

    for name in ("n0", "n1", "n2"):
        restart(name)
    if "threads" in json.loads(cluster.file.read_text()):
        raise RuntimeError("the cluster file fixes the threads")
    small = next(name for name in ("n0", "n1") if name != cluster.leader())
    restart(small, not control)
    cluster.must("submit", "t", stdin=(text := url_text("a", 20_000)))
    stuck = threading.Event()

    def meddle(request):
        if request.command == "POST" and "part-00003.txt?uploadId" in request.path:
            stuck.set()
            return 503, {}, b""
        return request.forward()

    proxy.meddle = meddle
    command = ["export", "t@1", "s3://crawl/out/x", "--parts", 4]
    status, _, said = cluster.attempt(*command, timeout=120)
    print("during the outage:", said)
    if status != 1 or not stuck.is_set():
        raise RuntimeError("the first export did not break off")
    proxy.meddle = lambda request: request.forward()
    cluster.make_leader(small, restart)
    status, _, said = cluster.attempt(*command)
    names = minio.keys("out/x/")
    if status != 0:
        return True, f"the same command cannot finish the export, which shows {len(names)} objects: {said}"
    if b"".join(minio.get(name) for name in names if "part-" in name) != sorted_text(text):
        return True, "wrong keys"
    return False, said

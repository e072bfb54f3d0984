"""The leader's machine reaches S3 through a cache that has last night's listing, and that expires a second
into the job. Another machine takes two seconds to list, and a new object arrives meanwhile. The job must fail
or commit `tuesday`, which was uploaded well before it. In the control, the cache does not expire."""

import threading
import time

from s3_fixture import Proxy

from cases.rig.basics import AT_END, until
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control):
    minio, direct = start_s3()
    cache, far = (AT_END.enter_context(Proxy(minio)) for _ in range(2))
    kept: dict[str, tuple] = {}
    cache.meddle = lambda request: (
        kept.setdefault(request.path, request.forward()) if "list-type" in request.path else None
    )
    c = LocalCluster(3, inputs=["s3://crawl/in"], env=s3_env(direct, True))

    def restart(name):
        c.env |= s3_env({"n0": cache, "n1": direct, "n2": far}[name], True)
        c.restart_gently(name)

    restart("n0")
    restart("n2")
    c.make_leader("n0", restart)
    minio.put("in/monday", b"monday\n")
    c.must("submit", "t", "--shared", "s3://crawl/in/*")
    time.sleep(2)  # times in S3 have whole seconds
    minio.put("in/tuesday", b"tuesday\n")
    time.sleep(2)
    far.reset()
    answers = threading.Event()
    far.meddle = lambda request: answers.wait() and None
    job = c.detach("submit", "t", "--shared", "s3://crawl/in/*")
    until(lambda: far.requests, "n2 to list")
    time.sleep(1)
    minio.put("in/wednesday", b"wednesday\n")
    if not control:
        cache.reset()
    answers.set()
    status, _ = c.follow(job, 60)
    if status.get("state") != "committed":
        return control, f"{status.get('state')}: {str(status.get('error'))[:200]}"
    keys = c.keys("t")
    return b"tuesday" not in keys, f"committed {keys}"

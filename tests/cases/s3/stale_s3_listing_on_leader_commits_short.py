"""One machine, the leader's, reaches S3 through a cache that still has last night's listing. The other two
see tonight's object, which was uploaded well before the job. In the control the cache has been emptied."""

import time

from s3_fixture import Proxy

from cases.rig.basics import AT_END
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control):
    minio, direct = start_s3()
    cache = AT_END.enter_context(Proxy(minio))
    kept: dict[str, tuple] = {}

    def from_cache(request):
        return kept.setdefault(request.path, request.forward()) if "list-type" in request.path else None

    cache.meddle = from_cache
    c = LocalCluster(3, inputs=["s3://crawl/in"], env=s3_env(direct, True))
    name = f"n{c.follower()}"
    c.env |= s3_env(cache, True)
    c.restart_gently(name)
    c.env |= s3_env(direct, True)
    c.make_leader(name)

    minio.put("in/monday", b"monday\n")
    c.must("submit", "t", "--shared", "s3://crawl/in/*")
    time.sleep(2)  # times in S3 have whole seconds
    minio.put("in/tuesday", b"tuesday\n")
    time.sleep(5)
    if control:
        kept.clear()
    direct.reset()
    status, _, said = c.attempt("submit", "t", "--shared", "s3://crawl/in/*")
    if status != 0:
        return False, f"the job failed: {said[-300:]}"
    listings = sum("list-type" in path for _, path, _ in direct.requests)
    keys = c.keys("t")
    return b"tuesday" not in keys, f"exit 0 with {keys}; the other machines got {listings} true listings"

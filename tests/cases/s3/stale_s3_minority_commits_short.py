"""Two machines of five, with the leader, reach S3 through a cache that still has last night's listing. The
variant `one_down` has one stale machine of three and one that is down, where the job may also fail. In the
control the cache has been emptied."""

import time

from s3_fixture import Proxy

from cases.rig.basics import AT_END
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control, one_down=False):
    minio, direct = start_s3()
    cache = AT_END.enter_context(Proxy(minio))
    kept: dict[str, tuple] = {}
    cache.meddle = lambda request: (
        kept.setdefault(request.path, request.forward()) if "list-type" in request.path else None
    )
    c = LocalCluster(3 if one_down else 5, inputs=["s3://crawl/in"], env=s3_env(direct, True))
    stale = ["n0"] if one_down else ["n0", "n1"]

    def restart(name):
        c.env |= s3_env(cache if name in stale else direct, True)
        c.restart_gently(name)

    for name in stale:
        restart(name)
    c.make_leader("n0", restart)
    minio.put("in/monday", b"monday\n")
    c.must("submit", "t", "--shared", "s3://crawl/in/*")
    time.sleep(2)  # times in S3 have whole seconds
    minio.put("in/tuesday", b"tuesday\n")
    if one_down:
        c.kill("n2")
    if control:
        kept.clear()
    status, _, said = c.attempt("submit", "t", "--shared", "s3://crawl/in/*")
    if status != 0:
        return not one_down, f"the job failed: {said[-300:]}"
    keys = c.keys("t")
    return b"tuesday" not in keys, f"exit 0 with {keys}"

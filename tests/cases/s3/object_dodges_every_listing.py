"""An object is moved to and fro between two prefixes that a pattern matches, by copy and delete, and leaves
each just before that is listed. The job must commit it, or fail. In the control, it stays."""

import threading

from cases.rig.local import LocalCluster
from cases.rig.s3 import fill_a_page, s3_env, start_s3


def show(control, pages=0, must_move=False):
    minio, proxy = start_s3()
    c = LocalCluster(3, inputs=["s3://crawl/in"], env=s3_env(proxy, True))
    for name in ("done/a", "todo/b", "todo/c"):
        minio.put(f"in/{name}", name[-1].encode() + b"\n")
    fill_a_page(minio, "in/.skipped/", pages)
    places, in_turn, moved = ["todo", "done"], threading.Lock(), threading.Event()

    def meddle(request):
        with in_turn:
            if not control and f"prefix=in%2F{places[0]}" in request.path:
                moved.set()
                places.reverse()
                minio.put(f"in/{places[0]}/b", b"b\n")
                minio.delete(f"in/{places[1]}/b")
            return request.forward()

    proxy.meddle = meddle
    status, _, said = c.attempt("submit", "t", "--shared", "s3://crawl/in/*/*")
    assert control or moved.is_set() or not must_move, f"the object never moved: {said[-300:]}"
    if status != 0:
        return control, f"the job failed: {said[-300:]}"
    keys = c.keys("t")
    return keys != [b"a", b"b", b"c"], f"exit 0 with the keys {keys}"

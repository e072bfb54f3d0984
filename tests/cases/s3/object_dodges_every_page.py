"""An object is moved to and fro between two prefixes with over a page of input between them, so no request
can show both, and leaves each just before it is listed. The job must commit it, or fail. In the control, it
stays."""

import threading
from urllib.parse import parse_qs, urlsplit

from cases.rig.local import LocalCluster
from cases.rig.s3 import fill_a_page, s3_env, start_s3


def show(control):
    minio, proxy = start_s3()
    c = LocalCluster(3, inputs=["s3://crawl/in"], env=s3_env(proxy, True))
    for name in ("done/a", "todo/b", "todo/c"):
        minio.put(f"in/{name}", name[-1].encode() + b"\n")
    fill_a_page(minio, "in/others/")
    places, in_turn = ["todo", "done"], threading.Lock()

    def meddle(request):
        query = parse_qs(urlsplit(request.path).query)
        if control or "list-type" not in query:
            return None
        with in_turn:
            if ("continuation-token" in query) == (places[0] == "todo"):
                places.reverse()
                minio.put(f"in/{places[0]}/b", b"b\n")
                minio.delete(f"in/{places[1]}/b")
            return request.forward()

    proxy.meddle = meddle
    status, _, said = c.attempt("submit", "t", "--shared", "s3://crawl/in/*/*")
    if status != 0:
        return control, f"the job failed: {said[-300:]}"
    keys = c.keys("t")
    return keys != [b"a", b"b", b"c"], f"exit 0 with the keys {keys}"

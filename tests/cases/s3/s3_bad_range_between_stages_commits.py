"""Two nodes have two `--local` S3 objects each. The first takes a minute, so a stage ends within the second.
A cache always gives one byte of that wrongly, unless all of the object is asked for.

The job must fail, or commit the right keys. In the control, only one node has input."""

import time

from s3_fixture import BUCKET, node_environment

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3


def show(control):
    minio, proxy = start_s3()
    large = url_text("large", 1_200_000)
    for node in ("n0", "n1"):
        minio.put(f"{node}.a", url_text(node, 20_000))
        minio.put(f"{node}.b", large + node.encode() + b"\n")
    root, bad_at = f"s3://{BUCKET}/", large.index(b"/large/", len(large) // 2) + 1
    c = LocalCluster(3, memory="64M", inputs=[root], env=node_environment(proxy.endpoint), timeout=400)

    def meddle(request):
        if request.command != "GET" or not request.path.endswith((".a", "n0.b")):
            return None
        status, fields, data = request.forward()
        at = bad_at - int(request.headers["Range"][6:].split("-")[0])
        if 0 <= at < len(data) < len(large):
            data = data[:at] + b"L" + data[at + 1 :]
        if request.path.endswith(".b") or len(data) < 500_000:
            return status, fields, data
        request.answer(status, fields | {"content-length": str(len(data))}, b"")
        for at in range(0, len(data), step := len(data) // 116):
            time.sleep(0.5)
            request.wfile.write(data[at : at + step])
        raise ConnectionError("it has been answered")

    proxy.meddle = meddle
    nodes = "n0" if control else "n0,n1"
    status, _, said = c.attempt("submit", "t", "--local", root + "{node}.*", "--nodes", nodes)
    if status != 0:
        return "n0.b was damaged" not in said, said
    wrong = c.must("cat", "t").count(b"/Large/")
    return wrong > 0, f"it has committed {wrong} wrong keys"

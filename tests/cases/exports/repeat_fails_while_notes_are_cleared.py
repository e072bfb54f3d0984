"""The client of an export to S3 is killed while a node removes the notes of the finished export. The same
command must then exit with 0, for a table and for a view that has changed since. In the control, the client
is killed while the uploads are completed."""

import threading
import time

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def kill_export(c, proxy, export, control):
    reached, killed = threading.Event(), threading.Event()

    def meddle(request):
        is_note = request.command == "DELETE" and request.path.endswith(".totals")
        if request.command == "POST" and "uploadId" in request.path if control else is_note:
            reached.set()
            killed.wait(10)

    proxy.meddle = meddle
    client = c.spawn(*export)
    assert reached.wait(60)
    client.kill()
    client.wait()
    time.sleep(2)  # for the node to notice
    killed.set()
    time.sleep(2)


def show(control):
    minio, proxy = start_s3()
    c = LocalCluster(3, memory="256M", outputs=["s3://crawl/out"], env=s3_env(proxy, True))
    c.must("submit", "t", stdin=url_text("night", 5000))
    c.must("append", "live", stdin=b"first\n")
    c.must("view", "create", "v", "t", "live")
    wrong = []
    for name in "t", "v":
        export, wanted = ("export", name, f"s3://crawl/out/{name}", "--parts", 4), c.must("cat", name)
        kill_export(c, proxy, export, control)
        c.must("append", "live", stdin=f"after {name}\n".encode())
        status, _, said = c.attempt(*export)
        is_whole = b"".join(map(minio.get, minio.keys(f"out/{name}/part-"))) == wanted
        if status != 0 or not is_whole or not minio.keys(f"out/{name}/_SUCCESS"):
            wrong.append(f"{name}: exit {status}, whole: {is_whole}: {said[-200:]}")
    return bool(wrong), "; ".join(wrong) or "both repeats succeed"

"""Two exports race on a server that ignores If-None-Match. The control's honours it. The timing is the
same."""

import threading
import time

from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control):
    minio, proxy = start_s3()
    cluster = LocalCluster(
        4, memory="256M", outputs=["s3://crawl/out"], env=s3_env(proxy, signed=False), threads=2
    )
    texts = {"a": url_text("a", 3000), "b": url_text("b", 3000)}
    for name, text in texts.items():
        cluster.must("submit", name, stdin=text)
    lock, arrived, both_here, first_goes_on = threading.Lock(), [], threading.Event(), threading.Event()

    def meddle(request):
        if not control:
            del request.headers["if-none-match"]
        if request.command == "PUT" and request.path.endswith("/out/x/.prefixsort-export"):
            with lock:
                arrived.append(request)
                is_first = len(arrived) == 1
            # Both have seen an empty target. The second's PUT is slow, and lands once the first begins to
            # complete.
            if is_first:
                both_here.wait(10)
            else:
                both_here.set()
                first_goes_on.wait(10)
        if request.command == "POST" and "uploadId=" in request.path and "/out/x/" in request.path:
            with lock:
                is_first = not first_goes_on.is_set()
                first_goes_on.set()
            if is_first:
                time.sleep(1)
        return request.forward()

    proxy.meddle = meddle
    runs = {
        "a": cluster.spawn_for_text("export", "a", "s3://crawl/out/x", "--parts", 3),
        "b": cluster.spawn_for_text("export", "b", "s3://crawl/out/x", "--parts", 2),
    }
    said = {name: run.communicate(timeout=100)[0].strip() for name, run in runs.items()}
    winners = [name for name, run in runs.items() if run.returncode == 0]
    files = [key for key in minio.keys("out/x/") if "part-" in key]
    found = b"".join(map(minio.get, files))
    print(said)
    seen = (
        f"{len(winners)} of 2 exports exit 0; the target has {found.count(b'/a/')} "
        f"keys of table a and {found.count(b'/b/')} of table b, in {len(files)} files"
    )
    return not (len(winners) <= 1 and all(found == sorted_text(texts[name]) for name in winners)), seen

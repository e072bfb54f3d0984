"""The client of an export to S3 is killed while a node completes the uploads. The same command, run a little
later as a scheduler would, must finish the export and exit with 0.

In the control, the client is killed earlier, while parts are sent.
"""

import threading

from cases.rig.basics import wait
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control):
    minio, proxy = start_s3()
    c = LocalCluster(3, memory="256M", outputs=["s3://crawl/out"], env=s3_env(proxy, True))
    c.must("submit", "t", stdin=url_text("night", 5000))
    reached, killed = threading.Event(), threading.Event()

    def meddle(request):
        if request.command == ("PUT" if control else "POST") and "uploadId" in request.path:
            reached.set()
            killed.wait(10)

    proxy.meddle = meddle
    export = ("export", "t", "s3://crawl/out/e", "--parts", 4)
    client = c.spawn(*export)
    assert reached.wait(60)
    client.kill()
    client.wait()
    killed.set()
    wait(lambda: minio.keys("out/e/_SUCCESS"), 5)
    status, _, said = c.attempt(*export)
    names = [key.split("/")[-1] for key in minio.keys("out/e/")]
    return status != 0 or "_SUCCESS" not in names, f"exit {status}: {said[-200:]}; the target has {names}"

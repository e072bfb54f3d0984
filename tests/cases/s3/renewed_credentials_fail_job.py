"""The nodes' credentials file is renewed by `fetch-keys > FILE`, which leaves it empty for 3 s, while a job
reads S3. A request that fails is tried again for 30 s, also for a file that is being renewed. In the control,
the new file is renamed into place."""

import os
import threading
import time
from pathlib import Path

from s3_fixture import ACCESS_KEY, SECRET_KEY, node_environment

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3

KEYS = f"[default]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n"


def show(control):
    minio, proxy = start_s3()
    for n in range(60):
        minio.put(f"in/f{n:02}", b"key%02d\n" % n)
    file = Path(ROOT, "credentials")
    file.write_text(KEYS)
    changes = {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_SHARED_CREDENTIALS_FILE": str(file)}
    c = LocalCluster(3, inputs=["s3://crawl/in"], env=node_environment(proxy.endpoint, **changes))
    reading = threading.Event()

    def meddle(request):
        if "/in/f" in request.path:
            reading.set()
            time.sleep(0.05)

    proxy.meddle = meddle
    job = c.detach("submit", "t", "--shared", "s3://crawl/in/*")
    assert reading.wait(30)
    with open(written := f"{file}.new" if control else str(file), "w") as out:
        time.sleep(3)
        out.write(KEYS)
    os.rename(written, file)
    status, _, said = c.attempt("job", "wait", job)
    return status != 0 or len(c.keys("t")) != 60, f"job wait exits {status}: {said[:250]}"

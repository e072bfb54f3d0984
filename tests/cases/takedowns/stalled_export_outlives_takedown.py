"""All parts of an export to S3 are sent, and none is visible yet, when the store answers 503 for 5 seconds.
One of the keys is taken down at the start of that. In the control it is taken down a little earlier, while
the first part is sent.

No file had begun to appear, so none may appear with that key."""

import threading
import time

from s3_fixture import BUCKET

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def show(control):
    minio, proxy = start_s3()
    c = LocalCluster(3, outputs=[f"s3://{BUCKET}/out"], env=s3_env(proxy, True))
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"a secret\n" + url_text("page", 1000))
    has_begun, has_ended = threading.Event(), threading.Event()

    def meddle(request):
        path = request.path.split("?")[0]
        if request.command == "PUT" and path.endswith(".txt" if control else "/files"):
            has_begun.set()
        return "busy" if has_begun.is_set() and not has_ended.is_set() else None

    def visible():
        listed = minio.client.list_objects_v2(Bucket=BUCKET, Prefix="out/x/").get("Contents", [])
        return [one["Key"] for one in listed]

    proxy.meddle = meddle
    client = c.spawn_for_text("export", "t", f"s3://{BUCKET}/out/x")
    assert has_begun.wait(60)
    c.must("takedown", "add", "t", "--prefix", "a secret")
    time.sleep(5)
    assert not visible()
    has_ended.set()
    said = client.communicate(timeout=120)[0].strip()
    files = [minio.client.get_object(Bucket=BUCKET, Key=key)["Body"].read() for key in visible()]
    gave = any(b"secret" in text for text in files)
    return gave, f"gave the key: {gave}; exit {client.returncode}: {said}"

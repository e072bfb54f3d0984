"""S3 answers 503 to each try to complete an export's files, and a takedown comes meanwhile. One of other keys
must not fail the export. One of its own keys must, and the same command must then export the rest. In the
control that takedown comes before the export."""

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

    def export_past(name, prefix):
        has_begun, has_ended = threading.Event(), threading.Event()

        def meddle(request):
            if request.command != "POST" or "uploadId" not in request.path or has_ended.is_set():
                return None
            has_begun.set()
            return "busy"

        proxy.meddle = meddle
        client = c.spawn_for_text("export", "t", f"s3://{BUCKET}/out/{name}", "--parts", 3)
        assert has_begun.wait(60)
        c.must("takedown", "add", "t", "--prefix", prefix)
        time.sleep(3)
        has_ended.set()
        client.communicate(timeout=120)
        return client.returncode

    def text_of(name):
        listed = minio.client.list_objects_v2(Bucket=BUCKET, Prefix=f"out/{name}/").get("Contents", [])
        keys = [one["Key"] for one in listed if one["Key"].endswith(".txt")]
        return b"".join(minio.client.get_object(Bucket=BUCKET, Key=key)["Body"].read() for key in keys)

    whole = url_text("page", 1000).count(b"\n")
    other = export_past("x", "absent"), text_of("x").count(b"\n") - whole
    if control:
        c.must("takedown", "add", "t", "--prefix", "a secret")
    own = (1, b"") if control else (export_past("y", "a secret"), text_of("y")[:9])
    status = c.attempt("export", "t", f"s3://{BUCKET}/out/y", "--parts", 3)[0]
    again = status, text_of("y").count(b"\n") - whole
    return (other, own, again) != ((0, 1), (1, b""), (0, 0)), f"other keys {other}, own {own}, again {again}"

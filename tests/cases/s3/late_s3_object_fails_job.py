"""An upload in parts begins before the other objects are put, and is completed after the first, second or a
later listing of a job. Each job must commit, with or without it. The control completes it beforehand."""

import itertools
import time

from s3_fixture import BUCKET

from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3

TURNS = range(4)


def begin_upload(client, key):
    place = {"Bucket": BUCKET, "Key": key}
    place["UploadId"] = client.create_multipart_upload(**place)["UploadId"]
    parts = [{"PartNumber": 1, "ETag": client.upload_part(**place, PartNumber=1, Body=b"late\n")["ETag"]}]
    return place | {"MultipartUpload": {"Parts": parts}}


def show(control):
    minio, proxy = start_s3()
    uploads = [begin_upload(minio.client, f"in/{turn}/late") for turn in TURNS]
    c = LocalCluster(3, inputs=["s3://crawl/in"], env=s3_env(proxy, True))
    time.sleep(1.1)  # times in S3 have whole seconds
    for turn in TURNS:
        minio.put(f"in/{turn}/early", b"early\n")
        listings = itertools.count()

        def meddle(request, turn=turn, listings=listings):
            answer = request.forward()
            if "prefix=" in request.path and next(listings) == turn and not control:
                minio.client.complete_multipart_upload(**uploads[turn])
            return answer

        proxy.meddle = meddle
        if control:
            minio.client.complete_multipart_upload(**uploads[turn])
        status, _, said = c.attempt("submit", f"t{turn}", "--shared", f"s3://crawl/in/{turn}/*")
        if status != 0 or c.keys(f"t{turn}") not in ([b"early"], [b"early", b"late"]):
            return True, f"after listing {turn + 1}, submit exits {status}: {said[-300:]}"
    return False, "all jobs committed"

"""S3 for the cases."""

import json
from concurrent.futures import ThreadPoolExecutor

from s3_fixture import BUCKET, Minio, Proxy, node_environment

from cases.rig.basics import AT_END


def start_s3():
    """Returns MinIO, whose bucket anybody in the case's network may use, and a proxy in front of it."""
    minio = AT_END.enter_context(Minio("minio"))
    resources = [f"arn:aws:s3:::{BUCKET}", f"arn:aws:s3:::{BUCKET}/*"]
    rule = {"Effect": "Allow", "Principal": {"AWS": ["*"]}, "Action": ["s3:*"], "Resource": resources}
    policy = json.dumps({"Version": "2012-10-17", "Statement": [rule]})
    minio.client.put_bucket_policy(Bucket=BUCKET, Policy=policy)
    return minio, AT_END.enter_context(Proxy(minio))


def fill_a_page(minio, prefix, pages=1):
    """Puts as many objects as one page of a listing has, or several."""
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda number: minio.put(f"{prefix}{number}", b""), range(1000 * pages)))


def s3_env(proxy, signed):
    return node_environment(proxy.endpoint) if signed else {"AWS_ENDPOINT_URL": proxy.endpoint}

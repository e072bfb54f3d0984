"""A view is exported to S3, with exit 0, but the server refuses all requests for a while once `_SUCCESS` has
appeared, so its notes stay. Lines are appended. The same command, as on the next night, must then refuse the
occupied target, as it does in the control, or else write the view as it is now."""

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3

DENIED: tuple[int, dict[str, str], bytes] = (403, {}, b"<Error><Code>AccessDenied</Code></Error>")


def show(control):
    minio, proxy = start_s3()
    c = LocalCluster(3, memory="256M", outputs=["s3://crawl/out"], env=s3_env(proxy, True))
    c.must("submit", "t", stdin=url_text("night", 5000))
    c.must("append", "live", stdin=b"first\n")
    c.must("view", "create", "v", "t", "live")
    export = "export", "v", "s3://crawl/out/v", "--parts", 4
    if not control:
        proxy.meddle = lambda request: DENIED if minio.keys("out/v/_SUCCESS") else None
    first, _, said = c.attempt(*export)
    proxy.reset()
    if first != 0:
        return False, f"the first exits {first}: {said}"
    c.must("append", "live", stdin=b"second\n")
    status, _, said = c.attempt(*export)
    is_new = b"".join(map(minio.get, minio.keys("out/v/part-"))) == c.must("cat", "v")
    return status == 0 and not is_new, f"the next night exits {status}; new lines: {is_new}: {said}"

"""One bit of one answer is flipped, in the continuation token of the listing's first page. In the
control, none is."""

import base64
import re
import time

from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def damaged(token):
    """With one bit flipped, so that it names a later object."""
    others = (
        token[:at] + bytes([token[at] ^ 1 << bit]) + token[at + 1 :]
        for at in range(4, 10)
        for bit in range(7)
    )
    valid = (other for other in others if re.fullmatch(rb"[A-Za-z0-9=]+", other))
    return next(other for other in valid if re.match(rb"in/f[2-9]\d\d\d", base64.b64decode(other)))


def show(control):
    minio, proxy = start_s3()
    for n in range(1010):
        if n == 1000:
            time.sleep(2.1)  # names follow time, as with dated files
        minio.put(f"in/f{n:04}", b"key%04d\n" % n)
    tokens, flipped = [], []

    def meddle(request):
        status, fields, data = request.forward()
        if found := re.search(rb"<NextContinuationToken>(.*?)<", data):
            tokens.append(token := found[1])
            if len(tokens) == 2 and not control:
                flipped.append(damaged(token))
                data = data.replace(token, flipped[0])
        return status, fields, data

    proxy.meddle = meddle
    cluster = LocalCluster(4, memory="256M", inputs=["s3://crawl/in"], env=s3_env(proxy, signed=True))
    status, _, said = cluster.attempt("submit", "t", "--shared", "s3://crawl/in/*")
    assert control or flipped, "no bit was flipped"
    if status != 0:
        assert not control, said[-200:]
        return False, said[-200:]
    count = len(cluster.must("cat", "t").splitlines())
    return count != 1010, f"committed {count} of 1010 keys"

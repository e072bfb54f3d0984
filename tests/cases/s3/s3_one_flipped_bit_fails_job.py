"""One bit is flipped, once, in one answer from S3: the short read that ends a node's piece of a shared object
at a multiple of 64 KiB. Damage must make the node try again, and only damage that lasts may fail the job. In
the control, the bit is flipped in the read of the piece itself."""

from s3_fixture import BUCKET, node_environment

from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3


def show(control):
    minio, proxy = start_s3()
    minio.put("keys", text := url_text("a", 20_001))
    c = LocalCluster(3, inputs=[f"s3://{BUCKET}/"], env=node_environment(proxy.endpoint))
    flipped: list[str] = []

    def meddle(request):
        first, last = map(int, request.headers.get("Range", "bytes=0-0")[6:].split("-"))
        is_chosen = first == 4096 if control else (last + 1) % 65536 == 0
        if not is_chosen or flipped:
            return None
        flipped.append(f"{first}-{last}")
        status, fields, data = request.forward()
        return status, fields, data[:100] + bytes([data[100] ^ 1]) + data[101:]

    proxy.meddle = meddle
    status, _, said = c.attempt("submit", "t", "--shared", f"s3://{BUCKET}/keys")
    assert flipped, "no such read was made"
    if status != 0:
        return True, f"one flip in bytes {flipped}, and submit exits {status}: {said[-200:]}"
    return c.must("cat", "t") != sorted_text(text), "it committed"

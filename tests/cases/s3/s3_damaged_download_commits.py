"""A proxy changes one bit of one download of a plain object, once. Every header is left as the server sent
it. In the control, the proxy changes nothing. `packed`: the object is packed. `upload`: one bit of an
export's upload is changed. `anonymous`: no request is signed."""

import gzip

from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3


def flip(data):
    at = len(data) // 2
    while data[at] in b"\n\x0b":
        at += 1
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


def show(control, anonymous=False, packed=False, upload=False):
    minio, proxy = start_s3()
    cluster = LocalCluster(
        4,
        memory="256M",
        inputs=["s3://crawl/in"],
        outputs=["s3://crawl/out"],
        env=s3_env(proxy, signed=not anonymous),
    )
    texts = [url_text(str(number), 2000) for number in range(8)]
    for number, text in enumerate(texts):
        minio.put(f"in/{number}", gzip.compress(text) if packed else text)
    wanted, left = sorted_text(b"".join(texts)), [] if control else [1]

    def meddle(request):
        if upload and request.command == "PUT" and len(request.body) > 20_000 and left and left.pop():
            request.body = flip(request.body)
        status, fields, text = request.forward()
        if (
            not upload
            and request.command == "GET"
            and "/in/" in request.path
            and len(text) > 20_000
            and left
            and left.pop()
        ):
            print("damaged", request.path, fields.get("content-range"), "ETag", fields.get("etag"))
            text = flip(text)
        return status, fields, text

    proxy.meddle = meddle
    status, _, said = cluster.attempt("submit", "t", "--shared", "s3://crawl/in/*")
    if upload and status == 0:
        status, _, said = cluster.attempt("export", "t", "s3://crawl/out/a")
    if left:
        raise RuntimeError("the proxy found nothing to damage")
    if status != 0:
        assert not control, f"refused: {said.splitlines()[-1]}"
        return False, f"refused: {said.splitlines()[-1]}"
    got = cluster.must("cat", "t")
    if upload:
        got = b"".join(minio.get(name) for name in sorted(minio.keys("out/a/")) if "/part" in name)
    if upload:
        print(minio.keys("out/a/"))
    if got == wanted:
        return False, "exit 0, and every key is right"
    invented, lost = set(got.split()) - set(wanted.split()), set(wanted.split()) - set(got.split())
    return True, f"exit 0, verify gives {cluster.attempt('verify', 't')[0]}, but {lost} became {invented}"

"""S3 servers and links that damage, lose or delay things."""

import base64
import gzip
import itertools
import os
import threading

import pytest
from cluster_fixture import Cluster, wait_until
from s3_checksums import CHECKSUMS
from s3_fixture import BUCKET, Minio, Proxy, node_environment
from sorted_keys import as_lines, read, submit, urls

ROOT = f"s3://{BUCKET}"
KEYS = sorted(urls(20_000, seed=1))


@pytest.fixture(scope="module")
def setting(tmp_path_factory):
    folder = tmp_path_factory.mktemp("s3")
    roots = ["--input-root", f"{ROOT}/in", "--output-root", f"{ROOT}/out"]
    with Minio(folder / "minio") as minio, Proxy(minio) as proxy:
        with Cluster(folder, env=node_environment(proxy.endpoint), options=roots) as cluster:
            submit(cluster, "keys", keys=KEYS)
            yield cluster, minio, proxy


@pytest.fixture
def s3(setting):
    setting[2].reset()
    return setting


def spoil_once(proxy, is_meant, spoil):
    """Returns a list that is empty once it has."""
    left, lock = [1], threading.Lock()

    def meddle(request):
        answer = request.forward()
        with lock:
            return spoil(*answer) if is_meant(request, answer[2]) and left and left.pop() else answer

    proxy.meddle = meddle
    return left


def test_a_damaged_range_is_read_again(s3):
    cluster, minio, proxy = s3
    minio.put("in/ranges", as_lines(KEYS))
    left = spoil_once(
        proxy,
        lambda request, body: len(body) > 50_000,
        lambda status, fields, body: (status, fields, body[:9000] + b"~" + body[9001:]),
    )
    submit(cluster, "ranges", "--shared", f"{ROOT}/in/ranges")
    assert not left and read(cluster, "ranges") == KEYS


@pytest.mark.parametrize("damage", ["none", "passing", "lasting"])
def test_long_ranges_are_read_again_only_if_they_do_not_add_up(s3, damage):
    cluster, minio, proxy = s3
    keys = sorted(key + b" %0300d" % number for number, key in enumerate(KEYS))
    minio.put(f"in/long-{damage}", text := as_lines(keys))
    sizes, spoilt = [], itertools.count()

    def meddle(request):
        status, fields, body = request.forward()
        sizes.append(len(body))
        is_long_range = 1 << 20 < len(body) < len(text) // 2
        if is_long_range and damage != "none" and (next(spoilt) == 0 or damage == "lasting"):
            body = body.replace(b" 000", b" 001", 1000)
        return status, fields, body

    proxy.meddle = meddle
    done = cluster.run("submit", f"long-{damage}", "--shared", f"{ROOT}/in/long-{damage}", check=False)
    if damage == "lasting":
        assert done.returncode != 0 and b"long-lasting was damaged" in done.stderr
        return
    assert read(cluster, f"long-{damage}") == keys
    assert sum(sizes) < 2.2 * len(text) if damage == "none" else next(spoilt) > 0


def test_a_damaged_listing_loses_no_object(s3):
    cluster, minio, proxy = s3
    for name in "ab":
        minio.put(f"in/listed/{name}.txt", name.encode())
    left = spoil_once(
        proxy,
        lambda request, body: "list-type" in request.path,
        lambda status, fields, body: (status, fields, body.replace(b"b.txt", b"b.txu")),
    )
    submit(cluster, "listed", "--shared", f"{ROOT}/in/listed/*.txt")
    assert not left and read(cluster, "listed") == [b"a", b"b"]


def test_a_part_without_an_etag_is_sent_again(s3):
    cluster, minio, proxy = s3
    left = spoil_once(proxy, lambda request, body: "partNumber" in request.path, lambda *_: (200, {}, b""))
    cluster.run("export", "keys", f"{ROOT}/out/untagged", "--parts", 1)
    assert not left and minio.get("out/untagged/part-00000.txt") == as_lines(KEYS)


def test_an_upload_that_has_lost_a_part_is_made_again(s3):
    cluster, minio, proxy = s3
    broken = []

    def lose_the_first_uploads_part(request):
        if request.command == "POST" and "part-00000.txt?uploadId" in request.path:
            broken.append(request.path)
            if request.path == broken[0]:
                return 400, {}, b"<Error><Code>InvalidPart</Code></Error>"
        return None

    proxy.meddle = lose_the_first_uploads_part
    words = ["export", "keys", f"{ROOT}/out/crashed", "--parts", 1]
    assert b"resumes" in cluster.run(*words, check=False).stderr
    cluster.run(*words)
    assert minio.get("out/crashed/part-00000.txt") == as_lines(KEYS)


def test_a_publisher_that_was_given_up_marks_no_emptied_target(s3):
    cluster, minio, proxy = s3
    markers = itertools.count()
    held, goes_on, answered = threading.Event(), threading.Event(), threading.Event()

    def hold_the_first_marker(request):
        writes = request.command == ("POST" if "uploadId" in request.path else "PUT")
        if not writes or "_SUCCESS" not in request.path or next(markers) > 0:
            return None
        held.set()
        goes_on.wait(60)
        answer = request.forward()
        answered.set()
        return answer

    proxy.meddle = hold_the_first_marker
    export = cluster.start("export", "keys", f"{ROOT}/out/late", "--parts", 2)
    wait_until(held.is_set, "the marker")
    cluster.kill("n0")  # which is asked first
    assert export.wait(60) == 0
    for key in minio.keys("out/late/"):
        minio.delete(key)
    goes_on.set()
    cluster.up()
    assert answered.wait(30) and not minio.keys("out/late/")


def test_a_publisher_that_was_given_up_leaves_no_id_in_an_emptied_target(s3):
    cluster, minio, proxy = s3
    ids = itertools.count()
    held, goes_on, answered = threading.Event(), threading.Event(), threading.Event()

    def hold_the_first_id(request):
        if request.command != "PUT" or not request.path.endswith("/.prefixsort-export") or next(ids) > 0:
            return None
        held.set()
        goes_on.wait(120)
        answer = request.forward()
        answered.set()
        return answer

    proxy.meddle = hold_the_first_id
    export = cluster.start("export", "keys", f"{ROOT}/out/reused", "--parts", 2)
    wait_until(held.is_set, "the id")
    cluster.pause("n0")  # which is asked first
    try:
        assert export.wait(90) == 0
        for key in minio.keys("out/reused/"):
            minio.delete(key)
        goes_on.set()
        assert answered.wait(30)
    finally:
        cluster.resume("n0")
    wait_until(lambda: not minio.keys("out/reused/"), "the id to be withdrawn")
    cluster.run("export", "keys", f"{ROOT}/out/reused", "--parts", 1)


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
def test_a_sound_object_with_uneven_parts_matches_its_etag(s3, pack):
    cluster, minio, proxy = s3
    keys = sorted(os.urandom(500).hex().encode() for _ in range(24_000))
    data, place = pack(as_lines(keys)), {"Bucket": BUCKET, "Key": "in/uneven"}
    place["UploadId"] = minio.client.create_multipart_upload(**place)["UploadId"]
    parts = [
        {"PartNumber": at, "ETag": minio.client.upload_part(**place, PartNumber=at, Body=body)["ETag"]}
        for at, body in [(1, data[:6_000_000]), (2, data[6_000_000:11_500_000]), (3, data[11_500_000:])]
    ]
    minio.client.complete_multipart_upload(**place, MultipartUpload={"Parts": parts})
    submit(cluster, "uneven", "--from-scratch", "--shared", f"{ROOT}/in/uneven")
    assert read(cluster, "uneven") == keys
    assert any("partNumber=3" in path for _, path, _ in proxy.requests)


def check_lasting_damage_is_refused(s3, key, keys, more_fields):
    """First the object is sound. Then each read of its last key gives the same damage."""
    cluster, _, proxy = s3
    served = keys[-1]

    def meddle(request):
        status, fields, data = request.forward()
        return status, fields | more_fields, data.replace(keys[-1], served)

    proxy.meddle = meddle
    words = ["--from-scratch", "--shared", f"{ROOT}/{key}"]
    submit(cluster, "checked", *words)
    served = served[:-1] + b"~"
    said = cluster.run("submit", "checked", *words, check=False).stderr.decode()
    assert f"{key} was damaged" in said and read(cluster, "checked") == keys


KMS = {"x-amz-server-side-encryption": "aws:kms"}


@pytest.mark.parametrize("name", ["crc32", "crc32c", "crc64nvme", "sha1", "sha256"])
def test_a_stored_checksum_stands_in_for_an_etag_that_is_no_md5(s3, name):
    data = as_lines(KEYS[:2000])
    stated = {f"Checksum{name.upper()}": base64.b64encode(CHECKSUMS[name](data)).decode()}
    if name == "crc64nvme":  # which AWS adds by itself, and this boto3 cannot send
        fields, stated = KMS | {f"x-amz-checksum-{name}": stated.popitem()[1]}, {}
    else:
        fields = KMS
    s3[1].client.put_object(Bucket=BUCKET, Key=f"in/{name}", Body=data, **stated)
    check_lasting_damage_is_refused(s3, f"in/{name}", KEYS[:2000], fields)


@pytest.mark.parametrize("name", ["crc32", "sha256", "full", None])
def test_an_encrypted_object_in_parts_is_checked(s3, name):
    keys = sorted(os.urandom(500).hex().encode() for _ in range(6_000))
    client, data, place = s3[1].client, as_lines(keys), {"Bucket": BUCKET, "Key": f"in/parts-{name}"}
    kind = {"ChecksumAlgorithm": name.upper()} if name in CHECKSUMS else {}
    upload = client.create_multipart_upload(**place, **kind)["UploadId"]
    parts = []
    for at, body in [(1, data[:5_500_000]), (2, data[5_500_000:])]:
        stated = {f"Checksum{name.upper()}": base64.b64encode(CHECKSUMS[name](body)).decode()} if kind else {}
        sent = client.upload_part(**place, UploadId=upload, PartNumber=at, Body=body, **stated)
        parts.append({"PartNumber": at, "ETag": sent["ETag"]} | stated)
    client.complete_multipart_upload(**place, UploadId=upload, MultipartUpload={"Parts": parts})
    fields = KMS if name else {"x-amz-server-side-encryption": "AES256", "server": "AmazonS3"}
    if name == "full":
        value = base64.b64encode(CHECKSUMS["crc32"](data)).decode()
        fields = KMS | {"x-amz-checksum-type": "FULL_OBJECT", "x-amz-checksum-crc32": value}
    check_lasting_damage_is_refused(s3, place["Key"], keys, fields)

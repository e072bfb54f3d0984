"""Files that are not what they seem are read properly or refused by name, whichever way they come in."""

import bz2
import gzip
import io
import lzma
import struct
import subprocess
import tarfile
import zipfile
import zlib

import pytest
from cluster_fixture import run
from sorted_keys import as_lines, job_of

KEYS = [b"org,example)/%d 2024" % (at * 7919 % 10007) for at in range(3000)]
TEXT = as_lines(KEYS)
HEADER = b" CDX N b a m s k r M S V g\n"
MARK = b"\xef\xbb\xbf"
PAGE = b"<html>\r\n<head><title>403 Forbidden</title></head>\r\n<body>nginx</body>\r\n</html>\r\n"


def zstd(data, *options):
    return subprocess.run(["zstd", "-c", *options], input=data, capture_output=True, check=True).stdout


def tar(data, form=tarfile.GNU_FORMAT):
    with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w", format=form) as writer:
        member = tarfile.TarInfo("keys")
        member.size = len(data)
        writer.addfile(member, io.BytesIO(data))
    return archive.getvalue()


def zipped(data):
    with zipfile.ZipFile(archive := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as writer:
        writer.writestr("keys", data)
    return archive.getvalue()


def bgzf_block(data):
    rest = gzip.compress(data)[10:]
    return b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0" + struct.pack("<H", 17 + len(rest)) + rest


BGZF_CUT = bgzf_block(TEXT[:30000]) + bgzf_block(TEXT[30000:])
BGZF = BGZF_CUT + bgzf_block(b"")
REFUSED = {
    "tar": (tar(TEXT), "tar archive"),
    "tar.gz": (gzip.compress(tar(TEXT, tarfile.PAX_FORMAT)), "tar archive"),
    "tar.zst": (zstd(tar(TEXT)), "tar archive"),
    "gzip twice": (gzip.compress(gzip.compress(TEXT)), "gzip data"),
    "gzip twice in a later member": (gzip.compress(TEXT) + gzip.compress(gzip.compress(b"a\n")), "gzip data"),
    "gzip in zstd": (zstd(gzip.compress(TEXT)), "gzip data"),
    "zstd in gzip after an empty member": (gzip.compress(b"") + gzip.compress(zstd(TEXT)), "zstd data"),
    "xz": (lzma.compress(TEXT), "xz data"),
    "lzma": (lzma.compress(TEXT, lzma.FORMAT_ALONE), "LZMA data"),
    "bzip2": (bz2.compress(TEXT), "bzip2 data"),
    "lz4": (b"\x04\x22\x4d\x18\x60\x40\x82\x02\0\0\x80a\n\0\0\0\0", "LZ4 data"),
    "compress": (b"\x1f\x9d\x90\x61\x14\x88\x51\0", "`compress`"),
    "zip": (zipped(TEXT), "zip archive"),
    "short zlib": (zlib.compress(b"b\na\n"), "zlib data"),
    **{f"zlib {level}": (zlib.compress(TEXT, level), "zlib data") for level in (0, 1, 5, 6, 9)},
    **{
        f"{name} {len(mark)}": ((mark + TEXT.decode()).encode(name), name)
        for name in ("UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE")
        for mark in ("", "\ufeff")
    },
    "short UTF-16": ("b\r\na".encode("utf-16"), "UTF-16"),
    "Japanese UTF-16 in gzip": (gzip.compress("東京都庁\n大阪城\U0001f3ef\n".encode("utf-16")), "UTF-16"),
    "HTML": (PAGE, "HTML"),
    "HTML 5": (MARK + b"\n <!DOCTYPE html>\n<p>Sign in\n", "HTML"),
    "HTML in gzip": (gzip.compress(PAGE), "HTML"),
    "HTML with a long script": (b"<html lang=en><script>\n" + b"go();\n" * 900 + b"</script><body>", "HTML"),
    "S3 error": (b'<?xml version="1.0"?>\n<Error><Code>SlowDown</Code></Error>', "XML"),
    "curl -i": (b"HTTP/1.1 200 OK\r\nServer: x\r\n\r\n" + gzip.compress(TEXT), "HTTP reply"),
    "cut BGZF": (BGZF_CUT, "end marker"),
    "cut BGZF before gzip": (BGZF_CUT + gzip.compress(TEXT), "end marker"),
}


@pytest.mark.parametrize("case", REFUSED)
def test_other_formats_are_refused_under_any_name(tmp_path, case):
    content, cause = REFUSED[case]
    for name in ["keys", "keys.cdx.gz", "-"]:
        (tmp_path / name).write_bytes(content)
        done = run("sort", name, stdin=content, cwd=tmp_path, check=False)
        assert (done.returncode, done.stdout) == (2, b"")
        assert cause in done.stderr.decode()
        assert {"-": "standard input"}.get(name, name) in done.stderr.decode()


@pytest.mark.parametrize("content", [b"", b"404: Not Found", b'{\n"error": 1\n}\n', b"\0" * 9000])
def test_a_failed_download_is_refused_only_if_its_name_promises_compression(tmp_path, content):
    (tmp_path / "x.gz").write_bytes(content)
    done = run("sort", tmp_path / "x.gz", check=False)
    assert done.returncode == 2 and b"x.gz is named .gz" in done.stderr
    assert run("sort", stdin=content).stdout == as_lines(sorted(content.splitlines()))


@pytest.mark.parametrize(
    "first",
    [b"\xff\xfe", b"\xff\xfe\x00\x01", b"\xfe\xffab", b"x\x9c\0", b"x^2", b"BZh9", b"PK\x03\x04", b"a\0b\0"]
    + [b"\xfd7zXZ", b"\x1f\x8b\0", b"<html>", b"HTTP/1.1", b"\0" * 600, b"k" * 257 + b"ustar\0" + b"0" * 300],
    ids=lambda first: first[:8].hex(),
)
def test_keys_that_start_like_another_format_are_sorted(first):
    for keys in [first, b"b", b"a"], [first, *KEYS]:
        for content in as_lines(keys), gzip.compress(as_lines(keys)):
            assert run("sort", stdin=content).stdout == as_lines(sorted(keys))


def test_whole_bgzf_files_may_be_joined():
    assert run("sort", stdin=BGZF + gzip.compress(TEXT) + BGZF).stdout == as_lines(sorted(KEYS * 3))


WAYS = ["upload", "dataset", "shared", "local"]


def submit(cluster, folder, way, content, *options):
    """Submits one file, to a table named after the folder. With --local, all four nodes read it."""
    file = cluster.inputs / f"{folder.name}.keys"
    file.write_bytes(content)
    if way == "dataset" and (loaded := cluster.run("load", folder.name, file, check=False)).returncode != 0:
        return loaded
    words = {"upload": [file], "dataset": ["--dataset", folder.name]}.get(way, [f"--{way}", file])
    return cluster.run("submit", folder.name, *words, *options, check=False)


@pytest.mark.parametrize("way", WAYS)
def test_a_job_refuses_them_too(shared_cluster, tmp_path, way):
    for case in ["tar", "gzip twice", "UTF-16LE 1", "HTML", "cut BGZF"]:
        content, cause = REFUSED[case]
        done = submit(shared_cluster, tmp_path, way, content)
        assert done.returncode == 1 and cause in done.stderr.decode()
        assert f"{tmp_path.name}.keys" in done.stderr.decode()
    assert shared_cluster.run("cat", tmp_path.name, check=False).returncode == 1


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
@pytest.mark.parametrize("way", WAYS)
def test_headers_of_joined_files_are_dropped(shared_cluster, tmp_path, way, pack):
    files = [MARK + HEADER + b"!first\n" + TEXT, b"\n" + HEADER + b"!key\n", MARK + b"!meta 0 {}\n" + TEXT]
    done = submit(shared_cluster, tmp_path, way, b"".join(map(pack, files * 3)), "--skip-cdx-header")
    assert done.returncode == 0, done.stderr
    keys = KEYS * 6 + [b"", b"!key"] * 3 + [b"!first"] * 2
    assert shared_cluster.run("cat", tmp_path.name).stdout == as_lines(sorted(keys))


def test_a_loaded_chunk_may_start_with_a_key_that_looks_like_a_format(shared_cluster, tmp_path):
    keys = [b"a"] + [b"\xfd7zXZ\0\0 %d" % at for at in range(50_000)]
    assert submit(shared_cluster, tmp_path, "upload", as_lines(keys)).returncode == 0
    assert shared_cluster.run("cat", tmp_path.name).stdout == as_lines(sorted(keys))


def test_file_names_are_taken_as_they_are(shared_cluster, tmp_path):
    names = ["[a,b]", "[]", "{}", "a", "--", "-u"]
    for name in [*names, "b"]:
        (tmp_path / name).write_text(f"in {name}\n")
    words = [*names[:4], "--", *names[4:]]
    expected = as_lines(sorted(f"in {name}".encode() for name in names))
    assert run("sort", *words, cwd=tmp_path).stdout == expected
    table = tmp_path.name
    shared_cluster.run("load", table, *words, cwd=tmp_path)
    for source in words, ["--dataset", table]:
        shared_cluster.run("submit", table, *source, cwd=tmp_path)
        assert shared_cluster.run("cat", table).stdout == expected


def test_export_refuses_a_url(shared_cluster, tmp_path):
    shared_cluster.run("submit", tmp_path.name, stdin=TEXT)
    for url in ["gs://bucket/x", "hdfs:///x", "file:///x"]:
        done = shared_cluster.run("export", tmp_path.name, url, cwd=tmp_path, check=False)
        assert done.returncode == 2 and url in done.stderr.decode()
    assert not list(tmp_path.iterdir())


def test_zstd_long_is_read_if_it_fits_and_else_the_limit_and_its_cure_are_named(
    shared_cluster, make_cluster, tmp_path
):
    assert submit(shared_cluster, tmp_path, "shared", zstd(TEXT, "--long")).returncode == 0
    large = zstd(TEXT * 2200, "--long")
    done = submit(shared_cluster, tmp_path, "shared", large)
    assert done.returncode == 1
    assert b"window of 128 MiB, and the limit here is" in done.stderr and b"--memory 1G" in done.stderr
    assert submit(make_cluster(memory="1G"), tmp_path, "shared", large).returncode == 0


def test_a_nodes_threads_share_its_files_and_count_each_once(make_cluster):
    cluster = make_cluster(memory="256M", threads=4)
    keys = [b"%07d " % (at * 7919 % 400_009) + b"%080x" % (at**13) for at in range(400_000)]
    packs: list = [bytes, gzip.compress, bytes] * 6 + [zstd, gzip.compress]
    for at, pack in enumerate(packs):
        (cluster.inputs / f"{at:02}").write_bytes(pack(HEADER + as_lines(keys[at :: len(packs)])))
    for _ in "first night", "second night":
        done = cluster.run("submit", "t", "--local", cluster.inputs / "*", "--nodes=n0", "--skip-cdx-header")
        assert cluster.json("job", "report", job_of(done))["dropped"]["headers"] == len(packs)
        assert cluster.run("cat", "t").stdout == as_lines(sorted(keys))

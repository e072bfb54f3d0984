"""Writes the data folders that test_upgrade.py opens. It was run with each release up to 0.7.0:

PREFIXSORT_BINARY=prefixsort-0.2.0 /usr/bin/python3 tests/stored_by_release.py
"""

import glob
import json
import random
import shutil
import signal
import subprocess
import tarfile
import tempfile
import time
import zlib
from pathlib import Path

from cluster_fixture import PIN_SECONDS, Cluster, freeze_when, run, wait_until
from sorted_keys import as_lines

ARCHIVES = Path(__file__).resolve().parent / "stored"
NODES = ["n0", "n1", "n2", "n3"]
# Long and regular, so that they fill several blocks and ranges, and yet pack into little.
KEYS = [b"org,host%d)/%d %s" % (at % 7, at * at % 1511, b"filler " * (150 + at % 2)) for at in range(1500)]
KEYS += [b"", b"", b"\0", b"\r", b"\xff\xff", b"org", b"org,"] + [b"org,hot)/"] * 3000
TABLES = {
    "spread": (["--mirror", "never", "--part-size", "200K"], sorted(KEYS)),
    "spread-unique": (["--mirror", "never", "--optimize", "cpu", "-u"], sorted(set(KEYS))),
    "mirrored": (["--mirror", "before-commit", "--part-size", "200K"], sorted(KEYS)),
}
# From 0.2.0 on. Enough for a job to train text models, with which its spares are packed on their way.
CDX_HEADER = b" CDX N b a m s k r M S V g\n"
CDX_KEYS = [
    b"org,host%d)/%s 2026%010d https://www.host%d.org/%s text/html 200 %s - - %d crawl.warc.gz"
    % (at % 5, path, at % 13, at % 5, path, b"DIGEST23" * (40 + at % 3), at % 11)
    for at in range(3000)
    for path in [b"page/%d.html" % (at * at % 3001)]
]
CDX_TABLES = {
    "cdx-spread": (["--mirror", "never", "--part-size", "200K"], sorted(CDX_KEYS)),
    "cdx-mirrored": (["--mirror", "before-commit"], sorted(CDX_KEYS)),
}


def pages(host, count):
    """Random enough that a node soon holds the megabyte that pays for a text model."""
    rng = random.Random(host)
    words = [bytes(rng.choices(b"abcdefghijklmnopqrstuvwxyz", k=7)) for _ in range(300)]
    return [b"org,%s)/%s" % (host, b"/".join(rng.choices(words, k=9))) for _ in range(count)]


# From 0.4.0 on: the input files of each kept version of "nightly". Version 4 has been rolled back.
OLD, NEW = pages(b"host3", 6000), pages(b"host3,new", 40)
NIGHTS = {
    3: {"a": OLD[:3000], "b": OLD[3040:] + OLD[:5]},
    4: {"a": OLD[:3000], "b": OLD[3040:] + OLD[:5], "c": OLD[3000:3020]},
    5: {"a": OLD[:3000], "b": OLD[3040:] + OLD[:5], "d": NEW},
}


def keys_of(files):
    return sorted(key for keys in files.values() for key in keys)


def submit_files(cluster, files, *options):
    """Returns the report of a night on these files."""
    folder = Path(tempfile.mkdtemp(dir=cluster.inputs))
    for name, keys in files.items():
        (folder / name).write_bytes(as_lines(keys))
    cluster.run("submit", "nightly", "--shared", folder / "*", *options)
    job = cluster.json("ls", "nightly", "--json")["job"]
    cluster.run("job", "wait", job, "--mirrored")
    return cluster.json("job", "report", job)


def fill_nights(cluster):
    """Only a large table gets tight copies. They stay tight when most of its keys are removed."""

    def files(pattern):
        return list(cluster.folder.glob(f"*/data/{pattern}"))

    first = submit_files(cluster, {"old": OLD, "bulk": pages(b"bulk", 600_000)}, "--keep", 1)["job"]
    cluster.run("merge", "nightly", "--remove-prefix", "org,bulk)")
    wait_until(lambda: not files(f"{first}/*"), "version 1 to be flattened away", 4 * PIN_SECONDS)
    assert submit_files(cluster, NIGHTS[3], "--keep", 3)["changed"] == {"added": 5, "removed": 40}
    assert submit_files(cluster, NIGHTS[4])["files_reused"] == 2
    cluster.run("rollback", "nightly")
    assert submit_files(cluster, NIGHTS[5], "--request-id", "night-5")["files_reused"] == 2
    assert cluster.run("submit", "nightly", check=False).returncode == 1
    wait_until(lambda: files("*/layer-*"), "version 2 to be dropped", 4 * PIN_SECONDS)
    assert any(path.read_bytes().endswith(b"\2\0\0\0PSKF") for path in files("*/layer-*")), "none is tight"
    for names in ["a", "ab"]:
        for name in names:
            (cluster.inputs / name).write_bytes(as_lines(NIGHTS[3][name]))
        cluster.run("load", "grown", *(cluster.inputs / name for name in names))


def fill_takedowns(cluster):
    """From 0.6.0 on: one that a job has applied and that is then lifted, and one that only hides."""
    cluster.run("submit", "taken-down", stdin=as_lines(KEYS))
    cluster.run("takedown", "add", "taken-down", "--prefix", "org,host1")
    cluster.run("submit", "taken-down", stdin=as_lines(KEYS))
    cluster.run("takedown", "lift", "taken-down", 1)
    cluster.run("takedown", "add", "taken-down", "--keys", "-", stdin=b"org,hot)/\n")


SHORTENED = {"a": [b"org,disputed)/", b"org,old)/"], "b": [b"org,uploaded)/"], "c": [b"org,merged)/"]}


def write_shortened(cluster):
    """Returns the folder with that table's input."""
    (folder := cluster.inputs / "shortened").mkdir()
    for name, keys in SHORTENED.items():
        (folder / name).write_bytes(as_lines(keys))
    return folder


def fill_shortened(cluster):
    """The last job has fewer takedowns than its base. In 0.6.0 no `submit` then brought the keys back."""
    folder = write_shortened(cluster)
    cluster.run("submit", "shortened", "--shared", folder / "a")
    with cluster.start("merge", "shortened", folder / "b") as upload:
        freeze_when([upload.pid], lambda: b"loading" in cluster.run("job", "list").stdout, "the upload")
        job = cluster.run("merge", "shortened", "--shared", folder / "c", "--detach").stdout.decode().strip()
        cluster.run("takedown", "add", "shortened", "--prefix", "org,disputed)")
        upload.send_signal(signal.SIGCONT)
        upload.communicate()
    cluster.run("job", "wait", job)
    cluster.run("takedown", "lift", "shortened", 1)
    assert b"disputed" not in cluster.run("cat", "shortened").stdout


def fill(cluster):
    for at, node in enumerate(NODES):
        (cluster.inputs / node).write_bytes(as_lines(KEYS[at :: len(NODES)]))
    for table, (options, _) in TABLES.items():
        cluster.run("submit", table, "--local", cluster.inputs / "{node}", *options)
    cluster.run("load", "loaded", stdin=as_lines(KEYS))
    cluster.run("load", "cdx-loaded", stdin=CDX_HEADER + as_lines(CDX_KEYS))
    for at, node in enumerate(NODES):
        (cluster.inputs / node).write_bytes(as_lines(CDX_KEYS[at :: len(NODES)]))
    for table, (options, _) in CDX_TABLES.items():
        cluster.run("submit", table, "--local", cluster.inputs / "{node}", *options)
    assert any("CDX lines were folded" in cluster.log(node) for node in NODES), "the jobs had no models"
    cluster.run("submit", "removed", stdin=b"key\n")
    cluster.run("rm", "removed")
    jobs = [cluster.json("ls", table, "--json")["job"] for table in ["mirrored", "cdx-mirrored"]]
    wait_until(
        lambda: not [run for job in jobs for run in cluster.folder.glob(f"*/data/{job}/run-*")],
        "the runs to be freed",
    )


def numbered_captures(count):
    """A model of words does not shrink their blocks, which so keep their fields in a tight file."""
    rng = random.Random(1)
    line = b"org,host4)/%04d 20260101000000 %0100d text/html 200 - - - 1 1 file.warc.gz"
    return [line % (at, rng.randrange(10**100)) for at in range(count)]


MERGED = [*numbered_captures(1300), *(key + b"/new" for key in OLD[::4])]


def tight_with_fields(cluster):
    """The key files of version 4."""
    segments = cluster.folder.glob("*/data/*/segment-*")
    return [path for path in segments if path.read_bytes().endswith(b"\4\0\0\0PSKF")]


def fill_fields(cluster):
    """From 0.6.0 on."""
    submit_files(cluster, {"old": OLD, "bulk": pages(b"bulk", 600_000)}, "--keep", 1)
    cluster.run("merge", "nightly", "--remove-prefix", "org,bulk)")
    cluster.run("merge", "nightly", stdin=as_lines(MERGED))
    time.sleep(2 * PIN_SECONDS)  # until the deltas have been flattened
    assert tight_with_fields(cluster)


def fill_open_nights(cluster):
    """Two appended nights are queued, behind uploads that never end. One table has a lifted takedown."""
    for name, keys in SHORTENED.items():
        (cluster.inputs / name).write_bytes(as_lines(keys))
    (cluster.inputs / "list").write_bytes(b"org,old)/\n")
    uploads = []
    for table in ["open", "open-lifted"]:
        words = ["submit", table, "--remove", cluster.inputs / "list", cluster.inputs / "a"]
        cluster.run(*words, "--mirror", "before-commit")
        uploads.append(cluster.start("submit", table, stdin=subprocess.PIPE))
        wait_until(lambda: cluster.run("job", "list").stdout.count(b"loading") == len(uploads), "the upload")
        cluster.run(*words, cluster.inputs / "b", "--detach")
    cluster.run("takedown", "add", "open-lifted", "--prefix", "org,disputed)")
    cluster.run("takedown", "lift", "open-lifted", 1)
    cluster.down()
    for upload in uploads:
        upload.kill()
        upload.communicate()


def captures(host, count):
    """CDX lines whose URLs repeat their SURTs, so that a tight file folds them."""
    line = b"%s 20260101000000 https://%s.org%s text/html 200 - - - 1 1 file.warc.gz"
    return [line % (key, host, key.partition(b")")[2]) for key in pages(host, count)]


# From 0.7.0 on: what makes more of its keys, its first keys, and the versions of its two key files.
TIGHT_TABLES = {
    "urls": (pages, OLD[:1500], {1, 2}),
    "captures": (captures, captures(b"host3", 1500), {2, 3}),
}


def key_file_versions(cluster, job):
    """Of the job's segments. Those without keys do not count."""
    contents = [path.read_bytes() for path in cluster.folder.glob(f"*/data/{job}/segment-*")]
    return {content[-8] for content in contents if any(content[-56:-48])}


def job_of(cluster, version):
    return cluster.json("ls", version, "--json")["job"]


def changes(table, version):
    """What that version adds and removes: single keys, a span, and some of the version before."""
    make, keys, _ = TIGHT_TABLES[table]
    span = sorted(keys)[100 * version :][:30]
    return make(b"night%d" % version, 20), keys[version::200] + span + make(b"night%d" % (version - 1), 3)


def keys_at(table, version):
    if version == 2:
        return sorted(TIGHT_TABLES[table][1])
    added, removed = changes(table, version)
    return sorted(set(keys_at(table, version - 1) + added) - set(removed))


def merge_changes(cluster, table, version):
    added, removed = changes(table, version)
    (cluster.inputs / "list").write_bytes(as_lines(removed))
    cluster.run("merge", table, "--remove", cluster.inputs / "list", "--keep", 4, stdin=as_lines(added))


def fill_layers(cluster):
    """Version 2 of each table is whole, plain and tight. Versions 3 to 5 are a stack of deltas."""
    first_jobs = []
    for table, (make, keys, _) in TIGHT_TABLES.items():
        (cluster.inputs / table).write_bytes(as_lines(keys + make(b"bulk", 600_000)))
        cluster.run("submit", table, "--shared", cluster.inputs / table, "--keep", 1)
        first_jobs.append(job_of(cluster, table))
        cluster.run("job", "wait", first_jobs[-1], "--mirrored")
        cluster.run("merge", table, "--remove-prefix", "org,bulk)")
    for job in first_jobs:
        pattern = f"{cluster.folder}/*/data/{job}/*"
        wait_until(lambda: not glob.glob(pattern), "version 1 to be flattened away", 4 * PIN_SECONDS)
    for table, (_, _, versions) in TIGHT_TABLES.items():
        assert key_file_versions(cluster, job_of(cluster, table)) == versions, table
        for version in (3, 4, 5):
            merge_changes(cluster, table, version)


def submit_local(cluster, table, keys):
    """A key is on the same node every night. Returns the report."""
    for at, node in enumerate(NODES):
        share = [key for key in keys if zlib.crc32(key) % len(NODES) == at]
        (cluster.inputs / node).write_bytes(as_lines(share))
    cluster.run("submit", table, "--local", cluster.inputs / "{node}", "--mirror", "before-commit")
    return cluster.json("job", "report", job_of(cluster, table))


# They differ late, so that the byte bound lets so small a table be sifted.
SIFTED = [
    [b"org,host%d)/%s%d" % (at % 7, b"filler/" * 40, at) for at in range(first, first + 4000)]
    for first in (0, 20, 40)
]


def fill_hashes(cluster):
    def hashes():
        return {path.read_bytes() for path in cluster.folder.glob("*/hashes/*") if path.name != "draft"}

    for keys in SIFTED[:2]:
        before = hashes()
        report = submit_local(cluster, "sifted", keys)
        assert not report["hashes_unused"], report["hashes_unused"]
        wait_until(lambda: len(hashes() - before) == len(NODES), "kept hashes")


MERGES = [[b"org,%s)/%d" % (host, at) for host in (b"hidden", b"lifted", b"shown")] for at in range(3)]
LONG_TAKEDOWN = [b"org,listed)/" + random.Random(at).randbytes(900).hex().encode() for at in range(150)]


def fill_merges(cluster):
    """A table that is kept by merges, of which the second ran under two takedowns. One is lifted since."""
    cluster.run("submit", "merged", "--keep", 9, stdin=as_lines(MERGES[0] + LONG_TAKEDOWN[::99]))
    for host in ("hidden", "lifted"):
        cluster.run("takedown", "add", "merged", "--prefix", f"org,{host})", "--reason", f"to be {host}")
    cluster.run("merge", "merged", stdin=as_lines(MERGES[1]))
    cluster.run("takedown", "lift", "merged", 2)
    cluster.run("merge", "merged", stdin=as_lines(MERGES[2]))
    cluster.run("takedown", "add", "merged", "--keys", "-", stdin=as_lines(LONG_TAKEDOWN))
    assert any(b"piece/" in path.read_bytes() for path in cluster.folder.glob("*/catalog/records"))


def fill_secrets(cluster):
    """One rotation is finished, and the next is open. Returns what else to keep of the cluster's folder."""
    (tokens := cluster.folder / "tokens").mkdir()
    shutil.copy(cluster.folder / "secrets" / "token", tokens / "ended")
    cluster.run("cluster", "rotate")
    cluster.run("cluster", "rotate", "--finish")
    shutil.copy(cluster.folder / "secrets" / "token", tokens / "old")
    cluster.run("cluster", "rotate")
    return ["secrets", "tokens"]


def write_archive(name, *fillers):
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(folder) as cluster:
            extras = [member for filler in fillers for member in filler(cluster) or []]
        cluster.file.write_text(json.dumps(json.loads(cluster.file.read_text()) | {"input_roots": ["/data"]}))
        # etcd's folders are large and name their ports. The keepers have the same records.
        with tarfile.open(ARCHIVES / f"{name}.tar.xz", "w:xz") as archive:
            for member in [*NODES, cluster.file.name, *extras]:
                archive.add(cluster.folder / member, member)


def main():
    version = run("--version").stdout.decode().strip()
    write_archive(version, fill_nights, fill_takedowns, fill_shortened, fill)
    write_archive(f"{version}-fields", fill_fields)
    write_archive(f"{version}-open", fill_open_nights)
    write_archive(f"{version}-layers", fill_merges, fill_hashes, fill_layers, fill_secrets)


if __name__ == "__main__":
    main()

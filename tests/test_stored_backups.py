"""The backups that each release wrote must restore in today's code. To write a release's:

PREFIXSORT_BINARY=prefixsort-0.8.0 /usr/bin/python3 tests/test_stored_backups.py 0.8.0
"""

import sys
import tarfile
import tempfile
from pathlib import Path

import pytest
from cluster_fixture import Cluster
from sorted_keys import as_lines, read
from stored_by_release import ARCHIVES, CDX_KEYS

ADDED = [b"", b"\xff", *CDX_KEYS[::100], *[key + b"2" for key in CDX_KEYS[::50]]]
REMOVED, HIDDEN = "org,host1)/page/10", "org,host2)/page/2"
SECOND = [key for key in CDX_KEYS + ADDED if not key.startswith(REMOVED.encode())]
VERSIONS = {3: [*SECOND, b"appended"], 1: CDX_KEYS, 2: SECOND}


@pytest.mark.parametrize("release", ["0.8.0", "0.9.0"])
def test_every_version_restores_with_its_takedown(cluster, release):
    with tarfile.open(ARCHIVES / f"{release}-backup.tar.xz") as files:
        files.extractall(cluster.inputs)
    for version, keys in VERSIONS.items():
        restore = ["restore", "t", cluster.inputs, "--version", version]
        if version == 1 and release != "0.8.0":  # whose backups do not say that they have appended lines
            assert b"has appended lines" in cluster.run(*restore, check=False).stderr
            restore.append("--discard-appended")
        cluster.run(*restore)
        assert read(cluster, "t") == sorted(key for key in keys if not key.startswith(HIDDEN.encode()))
    cluster.run("takedown", "lift", "t", 1)
    assert read(cluster, "t") == sorted(SECOND)


def write(release, folder):
    with Cluster(folder, options=["--output-root", folder / "out"]) as cluster:
        cluster.run("submit", "t", "--mirror", "before-commit", stdin=as_lines(CDX_KEYS))
        cluster.run("backup", "t", place := folder / "out" / "t")
        cluster.run("merge", "t", "--remove-prefix", REMOVED, stdin=as_lines(ADDED))
        cluster.run("backup", "t", place)
        cluster.run("takedown", "add", "t", "--prefix", HIDDEN)
        cluster.run("append", "t", stdin=b"appended")
        cluster.run("backup", "t", place)
    with tarfile.open(ARCHIVES / f"{release}-backup.tar.xz", "w:xz") as files:
        files.add(place, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as work:
        write(sys.argv[1], Path(work))

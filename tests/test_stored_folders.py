"""The data folders of each release from 0.8.0 on must open whole in today's code. To write a release's:

PREFIXSORT_BINARY=prefixsort-0.8.0 /usr/bin/python3 tests/test_stored_folders.py 0.8.0

test_upgrade.py has the earlier releases, which stored keys in other forms.
"""

import random
import sys

import pytest
from cluster_fixture import wait_until
from faults.stored_model import form_of
from http_client import Api
from sorted_keys import as_lines, read
from stored_by_release import (
    ARCHIVES,
    CDX_KEYS,
    KEYS,
    NODES,
    SIFTED,
    captures,
    fill_hashes,
    job_of,
    pages,
    submit_local,
    write_archive,
)
from test_upgrade import restore

RELEASES = ["0.8.0", "0.9.0"]
APPENDED = [b"org,host3)/appended/%d" % at for at in range(3)]
HIDDEN = "org,host2)"


def spread_keys():
    """Large enough for packed runs, and so regular that they take little room."""
    return [b"org,host%d)/%s%d" % (at % 7, b"filler/" * 170, at) for at in range(64_000)]


def nights(make):
    """The keys of versions 1 to 4. Each adds and removes a few in every range."""
    versions = [sorted(make(b"host3", 24_000))]
    for night in range(1, 4):
        added = [key.replace(b")/", b")/%d" % night) for key in versions[0][night::900]]
        added += [key + b"%d" % night for key in versions[0][night::700]]
        versions.append(sorted(set(versions[-1] + added) - set(versions[0][night::500])))
    return versions


MERGED = {"urls": pages, "captures": captures}


def files_of(cluster, version, kind):
    return list(cluster.folder.glob(f"*/data/{job_of(cluster, version)}/{kind}-*"))


def assert_stored_forms(cluster):
    """Without these, the sample would not show that today's code reads them."""
    assert any(path.read_bytes().endswith(b"\5\0\0\0PSKF") for path in files_of(cluster, "spread", "run"))
    for table, form in [("urls", "a word model"), ("captures", "packed tails")]:
        assert form in {form_of(path.read_bytes()) for path in files_of(cluster, f"{table}@1", "segment")}
    assert any(path.stat().st_nlink > 1 for path in cluster.folder.glob("*/data/*/segment-*")), "no bundle"


def fill(cluster):
    """Returns what else to keep of the cluster's folder."""
    keys = spread_keys()
    random.Random(1).shuffle(keys)
    for at, node in enumerate(NODES):
        (cluster.inputs / f"spread-{node}").write_bytes(as_lines(keys[at :: len(NODES)]))
    cluster.run("submit", "spread", "--shared", cluster.inputs / "spread-*", "--mirror", "never")
    for table, make in MERGED.items():
        versions = nights(make)
        cluster.run("submit", table, "--mirror", "before-commit", "--keep", 4, stdin=as_lines(versions[0]))
        for old, new in zip(versions, versions[1:]):
            (cluster.inputs / "list").write_bytes(as_lines(sorted(set(old) - set(new))))
            added = sorted(set(new) - set(old))
            cluster.run("merge", table, "--remove", cluster.inputs / "list", stdin=as_lines(added))
    cluster.run("load", "loaded", stdin=as_lines(KEYS))
    cluster.run("submit", "live", "--mirror", "before-commit", stdin=as_lines(CDX_KEYS))
    cluster.run("takedown", "add", "live", "--prefix", HIDDEN)
    for key in APPENDED:
        cluster.run("append", "live", stdin=key)
    cluster.run("view", "create", "all", "live", "urls")
    (tokens := cluster.folder / "tokens").mkdir()
    for name in ("kept", "revoked"):
        token = cluster.run("token", "create", "--allow", "read", "--table", "live", "--name", name).stdout
        (tokens / name).write_bytes(token)
    cluster.run("token", "revoke", "revoked")
    fill_hashes(cluster)
    for table in ["live@1", *(f"{table}@1" for table in MERGED)]:
        wait_until(lambda: not files_of(cluster, table, "run"), "the runs to be freed", 120)
    assert_stored_forms(cluster)
    return ["secrets", "tokens"]


@pytest.mark.parametrize("lost", [None, "n0", "n3"])
@pytest.mark.parametrize("release", RELEASES)
def test_tables_and_datasets_open_whole_and_bear_the_next_nights(cluster, release, lost):
    restore(cluster, ARCHIVES / f"{release}.tar.xz", lost)
    if not lost:
        assert_stored_forms(cluster)
    assert read(cluster, "spread") == sorted(spread_keys())
    for table, make in MERGED.items():
        for version, keys in enumerate(nights(make), 1):
            assert read(cluster, f"{table}@{version}") == keys
            assert read(cluster, f"{table}@{version}", "--from", keys[-999].decode()) == keys[-999:]
        cluster.run("merge", table, stdin=as_lines(APPENDED))
        assert read(cluster, table) == sorted(keys + APPENDED)
    cluster.run("submit", "again", "--dataset", "loaded")
    assert read(cluster, "again") == sorted(KEYS)
    wait_until(lambda: not any(t["at_risk"] for t in cluster.json("ls", "--json")["tables"]), "repairs", 90)
    for table in ["spread", "live", "sifted", *MERGED]:
        cluster.run("verify", table)


@pytest.mark.parametrize("release", RELEASES)
def test_appends_takedowns_views_tokens_and_hashes_are_kept(cluster, release):
    restore(cluster, ARCHIVES / f"{release}.tar.xz", None)
    shown = [key for key in CDX_KEYS + APPENDED if not key.startswith(HIDDEN.encode())]
    assert read(cluster, "live") == sorted(shown)
    assert read(cluster, "all") == sorted(shown + nights(pages)[-1])
    assert b"--discard-appended" in cluster.run("submit", "live", stdin=b"key\n", check=False).stderr
    cluster.run("takedown", "lift", "live", 1)
    assert read(cluster, "live") == sorted(CDX_KEYS + APPENDED)

    for name, table, status in [("kept", "live", 200), ("kept", "urls", 403), ("revoked", "live", 401)]:
        headers = {"Authorization": f"Bearer {(cluster.folder / 'tokens' / name).read_text().strip()}"}
        Api(cluster).get(f"/v1/tables/{table}/keys?limit=1", headers=headers, status=status)

    report = submit_local(cluster, "sifted", SIFTED[2])
    assert read(cluster, "sifted") == sorted(SIFTED[2])
    assert (report["changed"], report["hashes_unused"]) == ({"added": 20, "removed": 20}, "")


if __name__ == "__main__":
    write_archive(sys.argv[1], fill)

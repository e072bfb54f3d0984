"""What each release has stored must open whole in today's code."""

import json
import shutil
import tarfile

import pytest
from cluster_fixture import wait_until
from sorted_keys import read, table_names
from stored_by_release import ARCHIVES, CDX_KEYS, CDX_TABLES, KEYS, TABLES

RELEASES = {"0.1.0": TABLES, "0.2.0": TABLES | CDX_TABLES, "0.3.0": TABLES | CDX_TABLES}


def restore(cluster, archive, lost):
    """Puts the release's folders and cluster file in the place of the cluster's, keeping only its ports."""
    cluster.down()
    fresh = json.loads(cluster.file.read_text())
    for process in fresh["nodes"] + fresh["etcd"]:
        shutil.rmtree(cluster.folder / process["dir"])
    with tarfile.open(archive) as files:
        files.extractall(cluster.folder)
    stored = json.loads(cluster.file.read_text())
    for old, new in zip(stored["nodes"] + stored["etcd"], fresh["nodes"] + fresh["etcd"], strict=True):
        old.update({field: new[field] for field in old if field.endswith("address")})
    cluster.file.write_text(json.dumps(stored))
    if lost:
        shutil.rmtree(cluster.dir(lost))
    cluster.up()


@pytest.mark.parametrize("lost", [None, "n0", "n3"])
@pytest.mark.parametrize("release", RELEASES)
def test_stored_tables_and_datasets_open_whole(cluster, release, lost):
    restore(cluster, ARCHIVES / f"{release}.tar.xz", lost)
    tables = RELEASES[release]
    assert sorted(table_names(cluster)) == sorted(tables)
    for table, (_, keys) in tables.items():
        assert read(cluster, table) == keys
        assert read(cluster, table, "--prefix", "org,host3") == [
            k for k in keys if k.startswith(b"org,host3")
        ]
        listing = cluster.json("ls", table, "--json")
        assert (
            read(cluster, table, "--part", len(listing["parts"]) - 1) == keys[-listing["parts"][-1]["keys"] :]
        )
        assert cluster.json("job", "report", listing["job"])["state"] == "committed"
        assert listing["version"] == 1
    cluster.run("submit", "again", "--dataset", "loaded")
    assert read(cluster, "again") == sorted(KEYS)
    if release != "0.1.0":
        cluster.run("submit", "again", "--dataset", "cdx-loaded", "--skip-cdx-header")
        assert read(cluster, "again") == sorted(CDX_KEYS)
    wait_until(lambda: not any(t["at_risk"] for t in cluster.json("ls", "--json")["tables"]), "the repair")
    for table in tables:
        cluster.run("verify", table)

"""What each release has stored must open whole in today's code."""

import contextlib
import glob
import json
import shutil
import tarfile
from pathlib import Path

import pytest
from cluster_fixture import wait_until
from http_client import Api
from sorted_keys import as_lines, read, table_names
from stored_by_release import (
    ARCHIVES,
    CDX_KEYS,
    CDX_TABLES,
    KEYS,
    LONG_TAKEDOWN,
    MERGED,
    MERGES,
    NIGHTS,
    NODES,
    OLD,
    SHORTENED,
    SIFTED,
    TABLES,
    TIGHT_TABLES,
    job_of,
    key_file_versions,
    keys_at,
    keys_of,
    merge_changes,
    submit_files,
    submit_local,
    tight_with_fields,
    write_shortened,
)

WITH_LAYERS = ["0.7.0"]
WITH_TAKEDOWNS = ["0.6.0", *WITH_LAYERS]
WITH_NIGHTS = ["0.4.0", "0.5.0", *WITH_TAKEDOWNS]
RELEASES = {"0.1.0": TABLES} | dict.fromkeys(["0.2.0", "0.3.0", *WITH_NIGHTS], TABLES | CDX_TABLES)


def restore(cluster, archive, lost):
    """Puts the release's folders and cluster file in the place of the cluster's, keeping only its ports."""
    cluster.down()
    fresh = json.loads(cluster.file.read_text())
    for process in fresh["nodes"] + fresh["etcd"]:
        shutil.rmtree(cluster.folder / process["dir"])
    (cluster.folder / "secrets" / "installed").unlink()  # those releases recorded no first bundle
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
    others = ["nightly"] * (release in WITH_NIGHTS)
    others += ["shortened", "taken-down"] * (release in WITH_TAKEDOWNS)
    assert sorted(table_names(cluster)) == sorted([*tables, *others])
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


@pytest.mark.parametrize("lost", [None, "n0", "n1", "n2", "n3"])
@pytest.mark.parametrize("release", WITH_NIGHTS)
def test_deltas_and_tight_copies_open_whole_and_bear_the_next_nights(cluster, release, lost):
    restore(cluster, ARCHIVES / f"{release}.tar.xz", lost)
    for version, files in NIGHTS.items():
        assert read(cluster, f"nightly@{version}") == keys_of(files)
    jobs = [job for job in cluster.json("job", "list", "--json")["jobs"] if job["table"] == "nightly"]
    assert sorted(job["state"] for job in jobs) == ["committed"] * 5 + ["failed"]
    last = cluster.json("job", "report", cluster.json("ls", "nightly", "--json")["job"])
    assert (last["version"], last["base_version"], last["changed"]) == (5, 3, {"added": 40, "removed": 0})
    wait_until(lambda: not any(t["at_risk"] for t in cluster.json("ls", "--json")["tables"]), "the repair")
    for version in NIGHTS:
        cluster.run("verify", f"nightly@{version}")

    # An older release may have misread its files, so their keys are compared once.
    report = submit_files(cluster, NIGHTS[5])
    assert (report["base_version"], report["changed"]) == (5, {"added": 0, "removed": 0})
    assert report["files_reused"] == 0 and "earlier release" in report["files_unused"]
    added = NIGHTS[5] | {"e": [b"org,host3)/added"]}
    report = submit_files(cluster, added)
    assert (report["version"], report["base_version"], report["files_reused"]) == (7, 6, 3)
    assert read(cluster, "nightly") == keys_of(added)
    rewritten = {"all": keys_of(added)[7:] + [b"org,host3)/rewritten"]}
    report = submit_files(cluster, rewritten)
    assert (report["base_version"], report["changed"]) == (7, {"added": 1, "removed": 7})
    assert read(cluster, "nightly") == keys_of(rewritten)
    cluster.run("verify", "nightly")
    cluster.run("submit", "again", "--dataset", "grown")
    assert read(cluster, "again") == keys_of(NIGHTS[3])
    chunks = set(glob.glob(f"{cluster.folder}/*/data/*/chunk-*"))
    for name, keys in NIGHTS[3].items():
        (cluster.inputs / name).write_bytes(as_lines(keys))
    cluster.run("load", "grown", *(cluster.inputs / name for name in NIGHTS[3]))
    new_chunks = set(glob.glob(f"{cluster.folder}/*/data/*/chunk-*")) - chunks
    assert new_chunks
    assert not glob.glob(f"{cluster.folder}/*/data/*/damaged-*")  # pathlib's fails if a folder goes meanwhile


def test_an_old_table_takes_the_new_form_as_it_is_rewritten(cluster):
    restore(cluster, ARCHIVES / "0.7.0.tar.xz", None)
    old = keys_of(NIGHTS[5])
    added = [key + b"/more" for key in old]
    cluster.run("merge", "nightly", "--keep", 1, stdin=as_lines(added))
    jobs = [job["job"] for job in cluster.json("job", "list", "--json")["jobs"] if job["table"] == "nightly"]

    def is_new():
        globs = [f"{cluster.folder}/*/data/{job}/{kind}-*" for job in jobs for kind in ("segment", "layer")]
        with contextlib.suppress(FileNotFoundError):
            ends = {Path(path).read_bytes()[-8:] for pattern in globs for path in glob.glob(pattern)}
            return ends == {b"\5\0\0\0PSKF"}

    wait_until(is_new, "the rewrite")
    assert read(cluster, "nightly") == sorted(old + added)
    cluster.run("verify", "nightly")


@pytest.mark.parametrize("release", WITH_TAKEDOWNS)
def test_tight_files_with_fields_open_whole(cluster, release):
    restore(cluster, ARCHIVES / f"{release}-fields.tar.xz", None)
    cluster.run("verify", "nightly")
    cluster.down()
    assert (tight := tight_with_fields(cluster))
    for path in tight:
        (other,) = set(cluster.folder.glob(f"*/data/{path.parent.name}/{path.name}")) - {path}
        other.unlink()
    cluster.up()
    assert read(cluster, "nightly") == sorted(OLD + MERGED)
    cluster.run("merge", "nightly", stdin=as_lines(MERGED))
    assert read(cluster, "nightly") == sorted(OLD + MERGED + MERGED)
    cluster.run("verify", "nightly")


@pytest.mark.parametrize("release", WITH_TAKEDOWNS)
def test_takedowns_stay_in_force_or_lifted(cluster, release):
    restore(cluster, ARCHIVES / f"{release}.tar.xz", None)
    shown = sorted(key for key in KEYS if key != b"org,hot)/")
    assert read(cluster, "taken-down@1") == shown
    assert read(cluster, "taken-down") == [key for key in shown if not key.startswith(b"org,host1")]
    cluster.run("submit", "taken-down", stdin=as_lines(KEYS))
    assert read(cluster, "taken-down") == shown


@pytest.mark.parametrize("release", WITH_TAKEDOWNS)
def test_a_table_that_lacks_the_keys_of_a_lifted_takedown_heals(cluster, release):
    restore(cluster, ARCHIVES / f"{release}.tar.xz", None)
    assert read(cluster, "shortened") != keys_of(SHORTENED)
    cluster.run("submit", "shortened", "--shared", write_shortened(cluster) / "*")
    assert read(cluster, "shortened") == keys_of(SHORTENED)


def resume_open_nights(cluster, release):
    """Ends the uploads ahead of them, and returns each table's job."""
    restore(cluster, ARCHIVES / f"{release}-open.tar.xz", None)
    jobs = cluster.json("job", "list", "--json")["jobs"]
    queued = {job["table"]: job["job"] for job in jobs if job["state"] == "queued"}
    for job in jobs:
        if job["state"] == "loading":
            cluster.run("job", "cancel", job["job"])
    return queued


def test_appended_nights_that_were_open_are_counted_right_and_not_built_upon(cluster):
    queued = resume_open_nights(cluster, "0.6.0")
    assert b"lifted takedown" in cluster.run("job", "wait", queued["open-lifted"], check=False).stderr
    cluster.run("job", "wait", queued["open"])
    report = cluster.json("job", "report", queued["open"])
    assert (report["files_reused"], report["input_keys"], report["dropped"]["removed"]) == (1, 3, 1)
    assert report["listed"]["unmatched"] == 0
    folder = write_shortened(cluster)
    cluster.run("submit", "open", "--remove", "-", folder / "a", folder / "b", stdin=b"org,old)/\n")
    report = cluster.json("job", "report", cluster.json("ls", "open", "--json")["job"])
    assert report["files_reused"] == 0


@pytest.mark.parametrize("release", WITH_LAYERS)
def test_appended_nights_that_were_open_commit(cluster, release):
    queued = resume_open_nights(cluster, release)
    for table in ["open", "open-lifted"]:
        cluster.run("job", "wait", queued[table])
        assert read(cluster, table) == [b"org,disputed)/", b"org,uploaded)/"]
        report = cluster.json("job", "report", queued[table])
        assert (report["input_keys"], report["dropped"]["removed"]) == (3, 1)


def bear_a_rewritten_night(cluster, table, keys):
    rewritten = sorted(keys[:-7] + [b"org,host3)/rewritten"])
    submit_local(cluster, table, rewritten)
    assert read(cluster, table) == rewritten
    cluster.run("verify", table)


@pytest.mark.parametrize("release", WITH_LAYERS)
def test_spread_and_mirrored_tables_bear_the_next_nights(cluster, release):
    restore(cluster, ARCHIVES / f"{release}.tar.xz", None)
    for table, (options, keys) in RELEASES[release].items():
        files = cluster.folder.glob(f"*/data/{job_of(cluster, table)}/*")
        kinds = {"segment", "run", "source", "spare"} if "never" in options else {"segment"}
        assert {path.name.split("-")[0] for path in files} == kinds
        cluster.run("merge", table, "--remove-prefix", "org,host2", stdin=b"org,host3)/merged\n")
        merged = sorted([key for key in keys if not key.startswith(b"org,host2")] + [b"org,host3)/merged"])
        assert read(cluster, table) == merged
        bear_a_rewritten_night(cluster, table, merged)


@pytest.mark.parametrize("lost", [None, *NODES])
@pytest.mark.parametrize("release", WITH_LAYERS)
def test_layers_on_plain_and_tight_files_open_whole_and_bear_the_next_nights(cluster, release, lost):
    restore(cluster, ARCHIVES / f"{release}-layers.tar.xz", lost)
    for table, (_, _, versions) in TIGHT_TABLES.items():
        assert lost or key_file_versions(cluster, job_of(cluster, f"{table}@2")) == versions
        for version in (2, 3, 4, 5):
            keys = keys_at(table, version)
            assert read(cluster, f"{table}@{version}") == keys
            assert read(cluster, f"{table}@{version}", "--from", keys[1000].decode()) == keys[1000:]
    wait_until(lambda: not any(t["at_risk"] for t in cluster.json("ls", "--json")["tables"]), "the repair")
    for table in TIGHT_TABLES:
        cluster.run("verify", table)
        merge_changes(cluster, table, 6)
        assert read(cluster, table) == keys_at(table, 6)
        bear_a_rewritten_night(cluster, table, keys_at(table, 6))
    assert not glob.glob(f"{cluster.folder}/*/data/*/damaged-*")


@pytest.mark.parametrize("release", WITH_LAYERS)
def test_kept_hashes_sift_the_next_night(cluster, release):
    restore(cluster, ARCHIVES / f"{release}-layers.tar.xz", None)
    assert read(cluster, "sifted@1") == sorted(SIFTED[0])
    assert read(cluster, "sifted") == sorted(SIFTED[1])
    report = submit_local(cluster, "sifted", SIFTED[2])
    assert read(cluster, "sifted") == sorted(SIFTED[2])
    assert (report["changed"], report["hashes_unused"]) == ({"added": 20, "removed": 20}, "")


@pytest.mark.parametrize("release", WITH_LAYERS)
def test_a_table_that_is_kept_by_merges_keeps_its_takedowns(cluster, release):
    def under(prefix, keys):
        return sorted(key for key in keys if key.startswith(prefix))

    restore(cluster, ARCHIVES / f"{release}-layers.tar.xz", None)
    assert b"to be hidden" in cluster.run("takedown", "list", "merged").stdout
    # That release's merges dropped the keys that were hidden at the time.
    shown = under(b"org,lifted", MERGES[2]) + under(b"org,shown", sum(MERGES, []))
    assert read(cluster, "merged") == shown
    assert read(cluster, "merged@1") == under((b"org,lifted", b"org,shown"), MERGES[0])
    cluster.run("takedown", "lift", "merged", 3)
    cluster.run("merge", "merged", stdin=b"org,hidden)/new\norg,shown)/new\n")
    assert read(cluster, "merged") == sorted([*shown, *LONG_TAKEDOWN[::99], b"org,shown)/new"])
    cluster.run("takedown", "lift", "merged", 1)
    assert read(cluster, "merged@1") == sorted(MERGES[0] + LONG_TAKEDOWN[::99])
    cluster.run("verify", "merged")


@pytest.mark.parametrize("release", WITH_LAYERS)
def test_an_ended_token_stays_ended_and_an_open_rotation_can_be_finished(cluster, release):
    def expect(statuses):
        for name, status in zip(["tokens/ended", "tokens/old", "secrets/token"], statuses):
            headers = {"Authorization": f"Bearer {(cluster.folder / name).read_text().strip()}"}
            for node in range(len(NODES)):
                Api(cluster, node).get("/v1/tables", headers=headers, status=status)

    restore(cluster, ARCHIVES / f"{release}-layers.tar.xz", None)
    expect([401, 200, 200])
    cluster.run("cluster", "rotate", "--finish")
    expect([401, 401, 200])

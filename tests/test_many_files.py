"""Appended nights on more files than a version can list one by one, and why a night reuses less."""

import gzip
import json
import os
import random
import shutil
import time

import pytest
from cluster_fixture import Cluster
from placed_input import check_answer, report_of
from sorted_keys import as_lines, job_of, urls

NODES = 3
FILES = 1500 * NODES


class Archive:
    """Files of two keys each. Their names are random, so new ones fall between the old."""

    def __init__(self, cluster, name, source="local"):
        self.cluster, self.name, self.source = cluster, name, source
        self.folder, self.files, self.dice = cluster.inputs / name, {}, random.Random(1)
        for node in range(NODES):
            (self.folder / f"n{node}").mkdir(parents=True)

    def add(self, count):
        for number in range(count):
            keys = urls(2, seed=len(self.files) + 1000) if number % 100 else []
            path = self.folder / f"n{number % NODES}" / f"{self.dice.getrandbits(60):x}"
            path.write_bytes(gzip.compress(as_lines(keys)) if number % 10 == 0 else as_lines(keys))
            self.files[path] = keys

    def night(self, *options):
        """Checks the table, and returns how many files were reused and why not."""
        words = {
            "local": ["--local", self.folder / "{node}/*"],
            "shared": ["--shared", self.folder / "*/*"],
            "client": list(self.files),
            "dataset": ["--dataset", self.name],
        }[self.source]
        if self.source == "dataset":
            self.cluster.run("load", self.name, "--local", self.folder / "{node}/*")
        done = self.cluster.run("submit", self.name, *words, *options)
        report = report_of(self.cluster, job_of(done))
        check_answer(self.cluster, self.name, report, [key for keys in self.files.values() for key in keys])
        assert report["files_unused"] in done.stderr.decode()
        if self.source in ("local", "shared"):
            assert sum(node["input_files"] for node in report["per_node"]) == len(self.files)
            assert sum(node["input_bytes"] for node in report["per_node"]) == report["input_bytes"]
        return report["files_reused"], report["files_unused"]

    def plain_file(self):
        return next(path for path in self.files if path.read_bytes().startswith(b"org"))


@pytest.fixture(scope="module")
def three_nodes(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("many"), nodes=NODES) as cluster:
        yield cluster


@pytest.mark.parametrize("source", ["local", "shared", "client", "dataset"])
def test_every_old_file_is_reused(three_nodes, source):
    archive = Archive(three_nodes, source, source)
    archive.add(FILES)
    assert archive.night() == (0, "")
    for added in [90, 2 * FILES if source in ("local", "shared") else 30, 0]:
        old = len(archive.files)
        archive.add(added)
        assert archive.night() == (old, "")


def test_a_table_that_outgrows_its_list_keeps_reusing(three_nodes):
    archive = Archive(three_nodes, "growing")
    for added in [1020 * NODES, 30, 30]:
        old = len(archive.files)
        archive.add(added)
        assert archive.night() == (old, "")


@pytest.mark.parametrize("source", ["local", "shared"])
def test_a_change_costs_one_night_and_is_named(three_nodes, source):
    archive = Archive(three_nodes, f"changing-{source}", source)
    archive.add(FILES)
    time.sleep(2)  # the digests of younger files are not remembered
    archive.night()
    path = archive.plain_file()

    def rewrite(keys):
        archive.files[path] = keys
        path.write_bytes(as_lines(keys))

    rewrite([key.upper() for key in archive.files[path]])
    assert archive.night() == (0, "one of its files is gone or has changed")
    rewrite([b"shorter"])
    assert archive.night() == (0, f"{path} has changed")
    path.unlink()
    keys = archive.files.pop(path)
    assert f"nodes find {FILES - 1} of its {FILES} files" in archive.night()[1]
    rewrite(keys)
    assert archive.night() == (FILES - 1, "")


def test_after_a_merge_a_failed_job_and_a_rollback(three_nodes):
    archive = Archive(three_nodes, "winding")
    archive.add(FILES)
    archive.night()
    archive.add(30)
    pattern = archive.folder / "{node}/*"
    (broken := archive.folder / "n0/broken.gz").write_bytes(gzip.compress(b"cut\n")[:-3])
    assert three_nodes.run("submit", "winding", "--local", pattern, check=False).returncode == 1
    broken.unlink()
    assert archive.night() == (FILES, "")
    three_nodes.run("rollback", "winding")
    assert archive.night() == (FILES, "")
    archive.files[merged := archive.folder / "n1/merged"] = [b"merged"]
    merged.write_text("merged\n")
    three_nodes.run("merge", "winding", "--local", archive.folder / "{node}/merged", "--nodes", "n1")
    assert archive.night() == (FILES + 31, "")


def test_a_history_that_is_lost_or_damaged_costs_only_time(three_nodes):
    archive = Archive(three_nodes, "forgetful")
    archive.add(FILES)
    archive.night()
    shutil.rmtree(three_nodes.dir("n0") / "digests")
    assert "nodes find" in archive.night()[1]
    for path in (three_nodes.dir("n1") / "digests").iterdir():
        path.write_bytes(archive.dice.randbytes(path.stat().st_size))
    assert "nodes find" in archive.night()[1]
    assert archive.night() == (FILES, "")


def test_files_that_only_a_history_could_tell_apart_are_read_again(three_nodes):
    archive = Archive(three_nodes, "shuffled")
    archive.add(3 * FILES)
    archive.night()
    archive.add(FILES // 2)
    for path in sorted(archive.files):
        os.utime(path)
    assert "byte bound" in archive.night()[1]


def test_the_summary_says_why_less_was_reused(three_nodes):
    path = three_nodes.inputs / "reasons"
    path.write_bytes(as_lines(urls(20_000)))

    def night(*words):
        report = three_nodes.inputs.parent / "reasons.json"
        done = three_nodes.run("submit", "reasons", *words, "--report", report, stdin=path.read_bytes())
        fields = json.loads(report.read_text())
        why = fields["files_unused"] + fields["base_unused"]
        assert why in done.stderr.decode() and not (why and fields["files_reused"])
        return why

    assert night(path, "--mirror", "never") == ""
    assert "--mirror never" in night(path, "--mirror", "never")
    assert night(path) == ""
    assert "tonight's input came from a pipe" in night()
    assert "no list" in night(path, "--skip-cdx-header")
    assert "--skip-cdx-header" in night(path, "--remove-prefix", "org,host2")
    assert "removed" in night("--shared", path, "-u")
    assert "-u dropped" in night("--shared", path)
    assert night("--shared", path, "--from-scratch") == ""

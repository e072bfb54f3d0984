"""Replacing a table: versions, rollback, the order of commits, and the guards."""

import json
import subprocess

import pytest
from cluster_fixture import wait_until
from placed_input import report_of
from sorted_keys import as_lines, read, submit, urls


@pytest.fixture
def name(tmp_path):
    return tmp_path.name


def kept(cluster, table):
    return [version["version"] for version in cluster.json("versions", table, "--json")["versions"]]


def current(cluster, table):
    return cluster.json("ls", table, "--json")["version"]


def refusal(cluster, *words, **options):
    done = cluster.run(*words, check=False, **options)
    assert done.returncode == 1, done.stderr
    return done.stderr.decode()


def test_two_versions_are_kept_and_read_by_number(shared_cluster, name):
    nights = [urls(500, seed) for seed in range(3)]
    for number, keys in enumerate(nights, 1):
        assert submit(shared_cluster, name, "--mirror=before-commit", keys=keys)["version"] == number
    assert kept(shared_cluster, name) == [2, 3]
    assert read(shared_cluster, name) == read(shared_cluster, f"{name}@3") == sorted(nights[2])
    assert read(shared_cluster, f"{name}@2") == sorted(nights[1])
    shared_cluster.run("verify", f"{name}@2")
    assert "has no version 1; it keeps 2, 3" in refusal(shared_cluster, "cat", f"{name}@1")
    assert shared_cluster.run("cat", f"{name}@x", check=False).returncode == 2


def test_the_table_remembers_how_many_to_keep(shared_cluster, name):
    submit(shared_cluster, name, "--keep=3", "--mirror=before-commit", keys=[b"1"])
    for key in b"234":
        submit(shared_cluster, name, "--mirror=before-commit", keys=[bytes([key])])
    assert kept(shared_cluster, name) == [2, 3, 4]


def test_rollback_makes_a_kept_version_current(cluster):
    for key in [b"one", b"two"]:
        submit(cluster, "t", keys=[key])
    cluster.run("rollback", "t")
    assert "no version of t before 1" in refusal(cluster, "rollback", "t")
    cluster.restart("n0", "n1", "n2", "n3")
    assert (current(cluster, "t"), read(cluster, "t"), read(cluster, "t@2")) == (1, [b"one"], [b"two"])
    cluster.run("rollback", "t", 2)
    assert read(cluster, "t") == [b"two"]
    assert submit(cluster, "t", keys=[b"three"])["version"] == 3


def test_parts_of_one_version_add_up_across_a_replacement(shared_cluster, name):
    keys = urls(3000)
    parts = submit(shared_cluster, name, "--part-size=20K", keys=keys)["parts"]
    got = read(shared_cluster, f"{name}@1", "--part=0")
    submit(shared_cluster, name, "--part-size=7K", keys=urls(3000, seed=2))
    for part in range(1, parts):
        got += read(shared_cluster, f"{name}@1", "--part", part)
    assert got == sorted(keys)


def test_no_keys_replace_a_table_only_when_allowed(shared_cluster, name):
    submit(shared_cluster, name)
    submit(shared_cluster, name, keys=[b"key"])
    assert "--allow-empty" in refusal(shared_cluster, "submit", name)
    assert "--allow-empty" in refusal(
        shared_cluster, "submit", name, "--skip-cdx-header", stdin=b" CDX N b\n"
    )
    assert (current(shared_cluster, name), read(shared_cluster, name)) == (2, [b"key"])
    submit(shared_cluster, name, "--allow-empty")
    assert read(shared_cluster, name) == []


def test_max_shrink_and_if_version_guard_the_table(shared_cluster, name):
    keys = urls(100)
    submit(shared_cluster, name, "--if-version=0", keys=keys)
    assert "exists already" in refusal(shared_cluster, "submit", name, "--if-version=0", stdin=b"a")
    assert "is at version 1" in refusal(shared_cluster, "submit", name, "--if-version=2", stdin=b"a")
    message = refusal(shared_cluster, "submit", name, "--max-shrink=10", stdin=as_lines(keys[:89]))
    assert "from 100 keys to 89" in message
    assert submit(shared_cluster, name, "--max-shrink=10%", "--if-version=1", keys=keys[:90])["version"] == 2


def test_commits_take_effect_in_the_order_of_submission(shared_cluster, name):
    first = shared_cluster.start("submit", name, stdin=subprocess.PIPE)
    first_job = first.stderr.readline().split()[1].decode()
    second = shared_cluster.run("submit", name, "--detach", stdin=b"second\n").stdout.decode().strip()
    stale = (
        shared_cluster.run("submit", name, "--detach", "--if-version=1", stdin=b"x\n").stdout.decode().strip()
    )
    assert first_job in shared_cluster.json("job", "status", second, "--json")["phase"]
    submit(shared_cluster, f"{name}-other", keys=[b"not held up"])
    first.communicate(as_lines(urls(50_000)))
    assert first.returncode == 0
    assert "is at version 2" in refusal(shared_cluster, "job", "wait", stale)
    assert (report_of(shared_cluster, second)["version"], read(shared_cluster, name)) == (2, [b"second"])


def test_a_mirrored_version_outlives_a_spread_successor(cluster):
    old = urls(5000)
    submit(cluster, "t", "--keep=1", "--mirror=before-commit", keys=old)
    # A mirror yields to a job that is running, and this one never starts.
    holder = cluster.start("submit", "other", stdin=subprocess.PIPE)
    holder.stderr.readline()
    cluster.run("submit", "other", "--detach", stdin=b"key\n")
    job = submit(cluster, "t", keys=urls(5000, seed=2))["job"]
    assert kept(cluster, "t") == [1, 2]
    assert read(cluster, "t@1") == sorted(old)
    holder.communicate(b"key\n")
    cluster.run("job", "wait", job, "--mirrored")
    wait_until(lambda: kept(cluster, "t") == [2], "the old version to go")
    submit(cluster, "t", "--mirror=never", keys=[b"key"])
    assert kept(cluster, "t") == [3]


def test_an_old_jobs_verdict_keeps_its_figures(cluster):
    first = submit(cluster, "t", "--mirror=never", keys=urls(100))
    for _ in range(260):
        cluster.run("submit", "t", "--mirror=never", stdin=b"key\n")
    report = wait_until(
        lambda: (now := report_of(cluster, first["job"]))["per_node"] == [] and now, "a summary"
    )
    for field in ["keys", "parts", "input_bytes", "distinguishing_prefix_sum", "version", "crash_free"]:
        assert report[field] == first[field], json.dumps(report)
    assert report["bytes"]["sort"] >= first["bytes"]["sort"] > 0
    assert b"100 keys" in cluster.run("job", "wait", first["job"]).stderr

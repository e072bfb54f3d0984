"""`diff`, against the difference of two whole reads."""

import itertools
import json
import random

import pytest
from http_client import Api
from sorted_keys import as_lines, changes, odd_keys, read, submit, urls


@pytest.fixture
def name(tmp_path):
    return tmp_path.name


def diff(cluster, before, after):
    return cluster.run("diff", before, after).stdout


def long_keys(count, seed=1):
    return [
        key * (20_000 if at % 400 == 0 and len(key) < 40 else 1) for at, key in enumerate(urls(count, seed))
    ]


@pytest.mark.parametrize("draw", [urls, odd_keys, long_keys])
def test_any_two_versions_of_a_chain(shared_cluster, name, tmp_path, draw):
    dice = random.Random(1)
    submit(shared_cluster, name, "--keep=20", "--mirror=before-commit", keys=draw(30_000))
    for night, count in enumerate([300, 1, 90_000, 200, 200, 5], 2):
        (tmp_path / "gone").write_bytes(as_lines(dice.sample(read(shared_cluster, name), 100)))
        prefix = ["--remove-prefix", "org,host2"] if night == 5 else []
        keys = as_lines(draw(count, night))
        shared_cluster.run("merge", name, "--remove", tmp_path / "gone", *prefix, stdin=keys)
        if night == 6:
            shared_cluster.run("rollback", name, 3)
    submit(shared_cluster, name, "--from-scratch", "--undo-removals", keys=draw(30_000)[100:] + draw(100, 9))
    shared_cluster.run("append", name, stdin=as_lines(draw(10, 10)))
    versions = [
        f"{name}@{each['version']}" for each in shared_cluster.json("versions", name, "--json")["versions"]
    ]
    assert len(versions) == 9
    keys = {version: read(shared_cluster, version) for version in versions}
    pairs = [*itertools.pairwise(versions), *dice.sample(list(itertools.product(versions, repeat=2)), 12)]
    for before, after in pairs:
        is_right = diff(shared_cluster, before, after) == changes(keys[before], keys[after])
        assert is_right, (before, after)


def test_empty_versions_and_other_tables(shared_cluster, name):
    submit(shared_cluster, name, keys=[b"a", b"a", b"b"])
    submit(shared_cluster, name, "--allow-empty")
    submit(shared_cluster, f"{name}-2", keys=[b"", b"a"])
    assert diff(shared_cluster, f"{name}@1", name) == b"-\ta\n-\ta\n-\tb\n"
    assert diff(shared_cluster, f"{name}@1", f"{name}-2") == b"+\t\n-\ta\n-\tb\n"
    missing = shared_cluster.run("diff", f"{name}@1", f"{name}@7", check=False)
    assert (missing.returncode, missing.stdout) == (1, b"")
    assert b"has no version 7" in missing.stderr


def test_taken_down_keys_never_show(shared_cluster, name):
    submit(shared_cluster, name, "--keep=5", "--mirror=before-commit", keys=[b"a", b"secret 1"])
    shared_cluster.run("merge", name, stdin=b"b\nsecret 2\n")
    takedown = int(shared_cluster.run("takedown", "add", name, "--prefix=secret").stdout)
    submit(shared_cluster, name, keys=[b"a", b"secret 3"])
    assert diff(shared_cluster, f"{name}@1", f"{name}@2").startswith(b"+\tb\n!\t")
    assert diff(shared_cluster, f"{name}@2", f"{name}@3").startswith(b"-\tb\n!\t")
    assert diff(shared_cluster, f"{name}@3", f"{name}@2") == b"+\tb\n"
    shared_cluster.run("takedown", "lift", name, takedown)
    assert diff(shared_cluster, f"{name}@1", f"{name}@2").startswith(b"+\tb\n+\tsecret 2\n!\t")


def test_each_takedown_and_lift_since_the_first_version_is_told_by_the_tokens_rights(shared_cluster, name):
    api, path = Api(shared_cluster), f"/v1/tables/{name}/changes?from="
    token = shared_cluster.run("token", "create", "--allow=read").stdout.decode().strip()

    def events(version, headers=None):
        lines = api.get(f"{path}{version}", headers=headers).splitlines()
        return [json.loads(line[2:]) for line in lines if line.startswith(b"!\t")]

    def told(version):
        return [(one["event"], one["id"], one["prefixes"]) for one in events(version)]

    submit(shared_cluster, name, "--keep=5", keys=[b"a", b"b", b"c", b"d"])
    for prefix in "ab":
        shared_cluster.run("takedown", "add", name, "--prefix", prefix, "--reason", "private")
    assert told(1) == [("takedown", "1", ["a"]), ("takedown", "2", ["b"])]
    submit(shared_cluster, name, keys=[b"a", b"b", b"c", b"d"])
    assert len(told(1)) == 2 and told(2) == []
    tag = api.open("HEAD", path + "2").headers["ETag"]
    shared_cluster.run("takedown", "lift", name, 1)
    api.get(path + "2", headers={"If-None-Match": tag})
    shared_cluster.run("takedown", "add", name, "--prefix", "c")
    shared_cluster.run("takedown", "lift", name, 3)
    assert told(2) == [("lift", "1", ["a"]), ("takedown", "3", ["c"]), ("lift", "3", ["c"])]
    assert diff(shared_cluster, f"{name}@1", name) == api.get(path + "1")
    assert events(1, {"Authorization": f"Bearer {token}"}) == [{"event": "takedown"}, {"event": "lift"}]


def test_takedowns_of_views_and_restores_are_told_too_and_by_a_new_leader(make_cluster, tmp_path):
    (vault := tmp_path / "vault").mkdir()
    cluster = make_cluster(options=["--input-root", vault, "--output-root", vault])

    def told(version):
        lines = diff(cluster, f"t@{version}", "t").splitlines()
        events = [json.loads(line[2:]) for line in lines if line.startswith(b"!")]
        return [(one["event"], one["id"], *one["prefixes"]) for one in events]

    submit(cluster, "t", "--keep=5", "--mirror=before-commit", keys=[b"a", b"b", b"c"])
    cluster.run("takedown", "add", "t", "--prefix=a")
    cluster.run("backup", "t", vault / "t")
    cluster.run("takedown", "lift", "t", 1)
    cluster.run("append", "t", stdin=b"d\n")
    assert told(2) == []
    cluster.run("view", "create", "v", "t")
    cluster.run("takedown", "add", "v", "--prefix=b")
    cluster.run("restore", "t", vault / "t", "--discard-appended")
    cluster.run("takedown", "lift", "v", 1)
    cluster.kill(cluster.leader())
    assert told(2) == [("takedown", "2", "b"), ("lift", "2", "b"), ("takedown", "3", "a")]
    assert told(3)[0] == ("lift", "2", "b")


def test_over_http(shared_cluster, name):
    submit(shared_cluster, name, "--mirror=before-commit", keys=urls(1000))
    shared_cluster.run("merge", name, stdin=as_lines(urls(50_000, 2)))
    api, path = Api(shared_cluster), f"/v1/tables/{name}/changes"
    assert api.get(f"{path}?from=1&to=2") == api.get(f"{path}?from=1") == changes([], urls(50_000, 2))
    assert api.get(f"{path}?from=2&to=2") == b""
    tags = {api.open("HEAD", f"{path}?from={first}&to=2").headers["ETag"] for first in (1, 2)}
    assert len(tags) == 2
    api.get(path, status=400)
    api.get(f"{path}?from=x", status=400)
    api.get(f"{path}?from=9", status=404)
    token = shared_cluster.run("token", "create", "--allow=read", "--table=other").stdout.decode().strip()
    api.get(f"{path}?from=1", headers={"Authorization": f"Bearer {token}"}, status=403)

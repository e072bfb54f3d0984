"""Hundreds of nights on one table, against a plain multiset, while holders merge and rewrite its files."""

import random

import pytest
from placed_input import report_of
from sorted_keys import as_lines, distinguishing_prefix_sum, job_of, read, submit, urls

NIGHTS = 100


def choose_change(dice, keys, night):
    """The keys to add, the keys to remove, and a prefix to remove or None."""
    added = urls(dice.choice((0, 1, 20, 300)), seed=dice.random())
    added += dice.choices(keys, k=dice.choice((1, 30)))
    if night % 40 > 33:  # one range grows until it is split
        added += [b"%s/%d/%s" % (keys[7], night, key) for key in urls(1500, seed=night)]
    removed = set(dice.choices(keys + 20 * added[:50], k=dice.choice((0, 0, 1, 100))))
    prefix = dice.choice(keys)[:-3] if dice.random() < 0.1 else None
    return added, removed, prefix


@pytest.mark.parametrize("seed, keep", [(1, 1), (2, 3), (3, 12)])
def test_every_night_equals_its_model(make_cluster, tmp_path, seed, keep):
    cluster, dice = make_cluster(nodes=3, memory="64M"), random.Random(seed)
    keys = sorted(urls(30_000, seed))
    submit(cluster, "t", "--keep", keep, "--part-size", "100K", keys=keys)
    versions = {1: keys}
    for night in range(NIGHTS):
        added, removed, prefix = choose_change(dice, keys, night)
        words = ["-u"] if dice.random() < 0.1 else []
        if removed:
            (tmp_path / "removed").write_bytes(as_lines(removed))
            words += ["--remove", tmp_path / "removed"]
        words += ["--remove-prefix", prefix.decode()] if prefix else []
        report = report_of(cluster, job_of(cluster.run("merge", "t", *words, stdin=as_lines(added))))
        keys = sorted(k for k in keys + added if k not in removed and not k.startswith(prefix or b"\n"))
        assert report["distinguishing_prefix_sum"] == distinguishing_prefix_sum(keys), night
        versions[report["version"]] = keys = sorted(set(keys)) if "-u" in words else keys
        if night % 33 == 32:
            cluster.kill(f"n{dice.randrange(3)}")
            cluster.up()
        version = dice.choice(cluster.json("versions", "t", "--json")["versions"][-keep:])["version"]
        same = read(cluster, "t") == keys and read(cluster, f"t@{version}") == versions[version]
        assert same, night
        if dice.random() < 0.1:
            cluster.run("rollback", "t", version)
            keys = versions[version]
    cluster.run("verify", "t")
    parts = cluster.json("ls", "t", "--json")["parts"]
    assert sum(part["bytes"] for part in parts) == len(as_lines(keys))
    assert max(part["bytes"] for part in parts) <= 100 << 10


def test_a_small_commit_takes_fewer_files_than_ranges(make_cluster):
    cluster = make_cluster(nodes=3, memory="1G")
    submit(cluster, "t", "--mirror", "before-commit", "--keep", 10, keys=urls(400_000))
    jobs = [job_of(cluster.run("merge", "t", stdin=as_lines(urls(2000, seed)))) for seed in range(2, 7)]
    paths = [path for job in jobs for path in cluster.folder.glob(f"*/data/{job}/segment-*")]
    assert len({path.stat().st_ino for path in paths}) < len(paths)

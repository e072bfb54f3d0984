"""Both copies of a segment are the same small file, which the mirror and bulk readers are sent too."""

import json

import pytest
from cluster_fixture import run, wait_until
from sorted_keys import job_of


def segments(cluster, job):
    """Each segment's copies."""
    copies: dict[str, list[bytes]] = {}
    for path in cluster.folder.glob(f"n*/data/{job}/segment-*"):
        copies.setdefault(path.name, []).append(path.read_bytes())
    return list(copies.values())


def mirror(cluster, *words):
    job = job_of(cluster.run(*words))
    cluster.run("job", "wait", job, "--mirrored")
    return job


def test_copies_are_alike_and_small_even_if_cpu_is_to_be_spared(make_cluster):
    cluster = make_cluster(nodes=8)
    run("gen", "captures", "--size", "200M", "--shards", "8", "--dir", cluster.inputs)
    sizes = {}
    tables: dict[str, list[str]] = {"t": [], "fast": ["--optimize", "cpu"]}
    for table, options in tables.items():
        job = mirror(cluster, "submit", table, "--shared", cluster.inputs / "keys*", *options)
        copies = segments(cluster, job)
        assert all(one == other for one, other in copies)
        sent = json.loads(cluster.run("job", "report", job).stdout)["bytes"]["mirror"]
        sizes[table] = sum(len(one) for one, _ in copies)
        assert sent < sizes[table], "each file holds the model, which its target has already"
    assert max(sizes.values()) < 0.11 * (200 << 20)
    cluster.run("verify", "t")

    cluster.kill("n5" if cluster.leader() != "n5" else "n6")
    assert cluster.run("cat", "t").stdout == run("sort", *cluster.inputs.glob("keys*")).stdout


def test_a_copy_of_urls_takes_a_fifth_of_their_bytes(make_cluster):
    cluster = make_cluster(nodes=8)
    run("gen", "urls", "--size", "200M", "--shards", "8", "--dir", cluster.inputs)
    job = mirror(cluster, "submit", "t", "--shared", cluster.inputs / "keys*")
    assert 0 < sum(max(map(len, both)) for both in segments(cluster, job)) / (200 << 20) < 0.2


@pytest.mark.parametrize("first_size", ["1K", "4M"])
def test_a_table_that_began_tiny_or_with_other_keys_gets_a_good_model(make_cluster, first_size):
    cluster = make_cluster(nodes=4)
    first, later = run("gen", "urls", "--size", first_size).stdout, run("gen", "cdx", "--size", "40M").stdout
    fresh = segments(cluster, mirror(cluster, "submit", "fresh", write(cluster, "all", first + later)))
    most_bytes = 1.15 * sum(len(copy) for both in fresh for copy in both)
    mirror(cluster, "submit", "t", "--keep", 1, write(cluster, "first", first))
    job = mirror(cluster, "merge", "t", "--keep", 1, write(cluster, "later", later))

    def is_small():
        size = sum(len(copy) for both in segments(cluster, job) for copy in both)
        return size < most_bytes

    wait_until(is_small, "the rewrite")
    assert cluster.run("cat", "t").stdout == cluster.run("cat", "fresh").stdout


def write(cluster, name, lines):
    (cluster.inputs / name).write_bytes(lines)
    return cluster.inputs / name

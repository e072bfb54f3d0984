"""A segment's second copy is tight: smaller on the wire and on disk, and as good to read."""

import json

from cluster_fixture import run
from sorted_keys import job_of


def mirror(cluster, table, *options):
    """Returns the mirror's bytes, and the sizes of the smaller and of the larger copies."""
    job = job_of(cluster.run("submit", table, "--shared", cluster.inputs / "keys*", *options))
    cluster.run("job", "wait", job, "--mirrored")
    copies: dict[str, list[int]] = {}
    for path in cluster.folder.glob(f"n*/data/{job}/segment-*"):
        copies.setdefault(path.name, []).append(path.stat().st_size)
    sent = json.loads(cluster.run("job", "report", job).stdout)["bytes"]["mirror"]
    return sent, sum(min(sizes) for sizes in copies.values()), sum(max(sizes) for sizes in copies.values())


def test_second_copies_are_tight_unless_cpu_is_to_be_spared(make_cluster):
    cluster = make_cluster(nodes=8)
    run("gen", "captures", "--size", "200M", "--shards", "8", "--dir", cluster.inputs)
    sent, tight, plain = mirror(cluster, "t")
    assert max(sent, tight) < 0.7 * plain
    cluster.run("verify", "t")
    _, smaller, larger = mirror(cluster, "fast", "--optimize", "cpu")
    assert smaller == larger

    cluster.kill("n5" if cluster.leader() != "n5" else "n6")
    assert cluster.run("cat", "t").stdout == run("sort", *cluster.inputs.glob("keys*")).stdout

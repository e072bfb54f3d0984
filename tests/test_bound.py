"""Sorting bytes stay within 2 D + 256 KiB a node on inputs made to break that, with TLS on."""

import random

import pytest
from cluster_fixture import Cluster
from hostile_keys import FAMILIES
from placed_input import check_answer, random_bytes, report_of, sort_placed, turn_on_tls
from sorted_keys import job_of


@pytest.fixture(scope="module", name="three_nodes")
def start_three_nodes(tmp_path_factory):
    """The smallest cluster has the smallest allowance."""
    with Cluster(tmp_path_factory.mktemp("bound"), nodes=3, memory="64M") as cluster:
        turn_on_tls(cluster)
        yield cluster


@pytest.mark.parametrize("family", FAMILIES)
def test_hostile_keys(three_nodes, family):
    shares = FAMILIES[family](random.Random(family), 3, 2 << 20 if "tiny" in family else 8 << 20)
    # Without compression, which would only help.
    sort_placed(three_nodes, family, shares, "--optimize", "cpu")


def test_a_tiny_job_pays_for_all_its_handshakes(make_cluster):
    cluster = make_cluster(nodes=24, memory="64M")
    turn_on_tls(cluster)
    sort_placed(cluster, "tiny", FAMILIES["a_few_keys"](random.Random(1), 24, 0))
    sort_placed(cluster, "tails", FAMILIES["prefix1"](random.Random(1), 24, 24 << 20))


def test_hostile_keys_among_enough_origins_for_whole_keys(make_cluster):
    cluster = make_cluster(nodes=26, memory="64M")
    turn_on_tls(cluster)
    for family in ("whole_keys_barely_paid", "whole_keys_tie_the_rest", "every_slice_in_every_round"):
        sort_placed(cluster, family, FAMILIES[family](random.Random(family), 26, 16 << 20))


def test_the_longest_pattern_and_names_fit_what_the_plan_sets_aside(make_cluster):
    """The sums are those of src/job/budget/plan_budget.h, less the room for sorts that are raced."""
    cluster = make_cluster(nodes=3, memory="64M")
    turn_on_tls(cluster)
    folder = cluster.inputs
    while len(str(folder)) < 3800:
        folder /= "d" * 200
    folder.mkdir(parents=True)
    for node in range(3):
        for number in range(4):
            (folder / f"n{node}-{number}").write_bytes(b"%d" % node + b"k" * 300 + b"%d" % number)
    pattern = f"{folder}/{{node}}-*".ljust(4096, "*")
    report = report_of(
        cluster, job_of(cluster.run("submit", "t" * 100, "--local", pattern, "--mirror", "never"))
    )
    assert report["bytes"]["sort"] <= 3 * (16 << 10) + (3 + 2) * (16 << 10)

    refused = cluster.run("submit", "t", "--local", pattern + "*", check=False)
    assert refused.returncode == 2 and b"longer than 4096 bytes" in refused.stderr


@pytest.mark.parametrize("kind", ["shared", "upload"])
def test_many_files_cost_no_sorting_bytes(three_nodes, kind):
    rng = random.Random(kind)
    folder = three_nodes.inputs / kind
    folder.mkdir()
    keys = [random_bytes(rng, 30) for _ in range(6000)]
    for number, key in enumerate(keys):
        (folder / f"{rng.randbytes(40).hex()}-{number}").write_bytes(key)
    files = ["--shared", folder / "*"] if kind == "shared" else [path.name for path in folder.iterdir()]
    done = three_nodes.run("submit", kind, *files, cwd=folder)
    check_answer(three_nodes, kind, report_of(three_nodes, job_of(done)), keys)

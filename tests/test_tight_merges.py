"""Merges whose own input proves too little of D to pay for their table's ranges. There is no fault."""

import base64
import random

import pytest
from placed_input import check_answer, deal, place, report_of
from sorted_keys import as_lines, distinguishing_prefix_sum, job_of, read


@pytest.fixture
def name(tmp_path):
    return tmp_path.name


def run_job(cluster, *words, keys=()):
    done = cluster.run(*words, "--patience", "10s", "--mirror", "before-commit", stdin=as_lines(keys))
    return report_of(cluster, job_of(done))


def stemmed(count, seed=1):
    """Their splitters are as long as a stem."""
    stems = [random.Random(stem).randbytes(2000).hex().encode() for stem in range(20)]
    rng = random.Random(seed)
    return [rng.choice(stems) + rng.randbytes(500).hex().encode() for _ in range(count)]


@pytest.mark.parametrize("left", [11_999, 300, 3, 0])
def test_any_number_of_keys_can_be_removed(shared_cluster, name, tmp_path, left):
    old, new = stemmed(12_000), stemmed(5, seed=2)
    before = run_job(shared_cluster, "submit", name, keys=old)
    (tmp_path / "list").write_bytes(as_lines(old[left:]))
    report = run_job(shared_cluster, "merge", name, "--remove", tmp_path / "list", keys=new)
    check_answer(shared_cluster, name, report, old[:left] + new)
    assert report["listed"]["unmatched"] == 0
    assert report["changed"] == report["changed"] | {"added": len(new), "removed": len(old) - left}
    if left == len(old) - 1:
        assert report["ranges"] == before["ranges"] and report["total_bytes"] < before["total_bytes"] / 10
    check_answer(shared_cluster, name, run_job(shared_cluster, "merge", name, keys=new), old[:left] + 2 * new)


def test_a_merge_follows_a_night_that_dropped_half_of_its_input(shared_cluster, name):
    old, new = stemmed(12_000), stemmed(5, seed=2)
    before = run_job(shared_cluster, "submit", name, "-u", keys=old + old)
    report = run_job(shared_cluster, "merge", name, keys=new)
    check_answer(shared_cluster, name, report, old + new)
    assert report["ranges"] == before["ranges"]


@pytest.mark.parametrize("placing", ["dealt", "sorted"])
def test_a_merge_may_bring_only_keys_that_the_table_has(shared_cluster, name, placing):
    rng = random.Random(1)
    keys = sorted(base64.b64encode(rng.randbytes(750)) for _ in range(40_000))
    quarters = [keys[at : at + 10_000] for at in range(0, 40_000, 10_000)]
    shares = deal(keys, 4) if placing == "dealt" else quarters
    run_job(shared_cluster, "submit", name, "--local", place(shared_cluster, name, shares))
    pattern = place(shared_cluster, name, deal(keys, 4))
    report = run_job(shared_cluster, "merge", name, "-u", "--local", pattern)
    assert read(shared_cluster, name) == keys
    assert report["distinguishing_prefix_sum"] == distinguishing_prefix_sum(keys + keys)
    assert report["crash_free"] and report["bytes"]["sort"] <= report["sort_bound"]

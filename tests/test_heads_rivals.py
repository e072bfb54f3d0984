"""The rivals of the product's exchange sort correctly. `run_way` checks each output against its input."""

import random

import pytest

from bench.heads_rivals import run_way
from bench.rig.workload import deal_shards

NODES = 3


def deal(keys, folder):
    random.Random(1).shuffle(keys)
    (folder / "shards").mkdir()
    for node in range(NODES):
        (folder / "shards" / str(node)).write_bytes(b"".join(key + b"\n" for key in keys[node::NODES]))
    return deal_shards(folder / "shards", NODES, folder / "input")


@pytest.mark.parametrize("way", ["ties", "whole", "hashed8", "hashed1", "words8"])
def test_each_way_sorts_repeats_prefixes_and_twins(way, tmp_path):
    dice = random.Random(2)
    stems = [dice.randbytes(size).replace(b"\n", b"\0") for size in range(300)]
    keys = [stem + end for stem in stems for end in (b"", b"", b"a", b"b" * 40)]
    keys += [b"x" * size for size in range(140)] + [b"%d/page" % number for number in range(5000)]
    figures = run_way(way, deal(keys, tmp_path), ranges=3)
    assert (figures["rounds"] == 0) == (way == "whole")


def test_hashing_leaves_tails_out_of_the_sorting_bytes(tmp_path):
    dice = random.Random(3)
    workload = deal([dice.randbytes(100).hex().encode() for _ in range(20_000)], tmp_path)
    assert run_way("hashed8", workload, ranges=1)["sorting / D"] < 2
    assert run_way("whole", workload, ranges=1)["sorting / D"] > 10

"""A first night must suit input whose end is unlike its start."""

import random

import pytest
from cluster_fixture import Cluster
from placed_input import sort_placed


def pages(host_of, count):
    rng = random.Random(count)
    return [host_of(rng) + b"/folder" * 25 + b"/%x" % rng.getrandbits(160) for _ in range(count)]


def any_host(rng):
    return b"org,host%d)" % rng.randrange(500)


@pytest.fixture(name="small_nodes")
def start_small_nodes(tmp_path):
    with Cluster(tmp_path, nodes=3, memory="64M") as cluster:
        yield cluster


def test_a_host_at_the_end_of_the_input_gets_many_ranges(small_nodes, tmp_path):
    keys = pages(any_host, 170_000) + pages(lambda _: b"org,late)", 80_000)
    sort_placed(small_nodes, "t", [keys, [b"a"], [b"z"]])
    sizes = [path.stat().st_size for path in tmp_path.rglob("segment-*")]
    assert max(sizes) < sum(sizes) / 6


def test_long_keys_at_the_end_of_the_input_begin_an_open_sort_again(small_nodes, tmp_path):
    rng = random.Random(1)
    keys = pages(any_host, 450_000) + [rng.randbytes(50_000).hex().encode() for _ in range(11)]
    sort_placed(small_nodes, "t", [keys, [b"a"], [b"z"]])
    assert any(b"sort_begun_again" in log.read_bytes() for log in tmp_path.rglob("*log") if log.is_file())

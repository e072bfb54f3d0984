"""Every reader of a range holds a key of each of its deltas, so those must not pile up."""

import random
from concurrent.futures import ThreadPoolExecutor

from placed_input import random_bytes
from sorted_keys import as_lines, urls
from test_memory import LIMIT_BYTES, highest_peak


def test_merges_that_each_add_a_huge_key_to_one_range(make_cluster):
    cluster = make_cluster(nodes=3, memory="64M")
    keys, rng = urls(100_000), random.Random(1)
    cluster.run("submit", "t", "-", "--mirror", "before-commit", stdin=as_lines(keys))
    for _ in range(30):
        keys.append(b"~" + random_bytes(rng, (1 << 20) - 1))
        cluster.run("merge", "t", "-", "--keep", 30, stdin=as_lines(keys[-1:]))
    with ThreadPoolExecutor() as pool:
        verified = pool.submit(cluster.run, "verify", "t")
        reads = list(pool.map(lambda _: cluster.run("cat", "t").stdout, range(3)))
        verified.result()
    assert reads == [as_lines(sorted(keys))] * 3
    assert highest_peak(cluster) <= LIMIT_BYTES

"""Runs every hostile family against the bound on sorting bytes, with fresh seeds and sizes, and TLS on.

/usr/bin/python3 tests/attack_bound.py SCRATCH NODES FIRST_SEED LAST_SEED
"""

import random
import sys
import tempfile

from cluster_fixture import Cluster
from hostile_keys import FAMILIES
from placed_input import sort_placed, turn_on_tls


def attack(cluster, seed):
    for family, make in FAMILIES.items():
        rng = random.Random(f"{family} {seed}")
        size = rng.choice([1, 4, 16]) << (17 if "tiny" in family or "everywhere" in family else 20)
        optimize = rng.choice(["bytes", "cpu"])
        report = sort_placed(cluster, "hostile", make(rng, cluster.nodes, size), "--optimize", optimize)
        share = report["bytes"]["sort"] / report["sort_bound"]
        print(
            f"{share:.3f} of the bound: {family}, seed {seed}, {optimize}, {report['ranges']} ranges",
            flush=True,
        )


def main(scratch, nodes, first_seed, last_seed):
    with (
        tempfile.TemporaryDirectory(dir=scratch) as folder,
        Cluster(folder, nodes=int(nodes), memory="64M") as cluster,
    ):
        for seed in range(int(first_seed), int(last_seed) + 1):
            turn_on_tls(cluster)  # so that handshakes are paid for anew
            attack(cluster, seed)


if __name__ == "__main__":
    main(*sys.argv[1:])

"""The input: shards dealt to the nodes, with their totals and their floor."""

import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from .answers import Totals, add_up, summarize
from .shell import BUILD, BenchError, run


@dataclass(frozen=True)
class Workload:
    source: Path  # the shards themselves
    folder: Path  # n0/, n1/, ... with links to each node's shards
    totals: Totals
    floor_bytes: int


def hand_of(source: Path, node: int, nodes: int) -> list[Path]:
    """The shards that are dealt to one node."""
    shards = sorted(path for path in source.iterdir() if path.is_file())
    if len(shards) < nodes:
        raise BenchError(f"{source} holds {len(shards)} files; --input needs one for each of {nodes} nodes")
    return shards[node::nodes]


def deal_shards(source: Path, nodes: int, folder: Path) -> Workload:
    hands = [hand_of(source, node, nodes) for node in range(nodes)]
    for node, hand in enumerate(hands):
        (folder / f"n{node}").mkdir(parents=True)
        for shard in hand:
            (folder / f"n{node}" / shard.name).symlink_to(shard)
    with ThreadPoolExecutor(min(16, os.cpu_count() or 1)) as pool:
        floor_bytes = sum(pool.map(lambda hand: int(run([BUILD / "floor_bytes", *hand])), hands))
    totals = add_up(summarize([["cat", shard] for hand in hands for shard in hand]))
    return Workload(source, folder, totals, floor_bytes)

"""The input: shards dealt to the nodes, with their totals and their floor."""

import hashlib
import json
import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import astuple, dataclass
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


def _measure(hands: list[list[Path]]) -> tuple[Totals, int]:
    """The totals and the floor. They take about as long as a sort, so the build folder remembers them."""
    states = [[(path, path.stat().st_size, path.stat().st_ctime_ns) for path in hand] for hand in hands]
    known = BUILD / "rig-inputs" / hashlib.sha256(repr(states).encode()).hexdigest()
    if not known.exists():
        with ThreadPoolExecutor(min(16, os.cpu_count() or 1)) as pool:
            floor_bytes = sum(pool.map(lambda hand: int(run([BUILD / "floor_bytes", *hand])), hands))
        totals = add_up(summarize([["cat", shard] for hand in hands for shard in hand]))
        known.parent.mkdir(exist_ok=True)
        known.write_text(json.dumps([astuple(totals), floor_bytes]))
    fields, floor_bytes = json.loads(known.read_text())
    return Totals(*fields), floor_bytes


def deal_shards(source: Path, nodes: int, folder: Path) -> Workload:
    hands = [hand_of(source, node, nodes) for node in range(nodes)]
    for node, hand in enumerate(hands):
        (folder / f"n{node}").mkdir(parents=True)
        for shard in hand:
            (folder / f"n{node}" / shard.name).symlink_to(shard)
    return Workload(source, folder, *_measure(hands))

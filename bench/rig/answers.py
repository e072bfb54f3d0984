"""Checks an output against its input, with a program that shares no code with the product."""

import itertools
import json
import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from .shell import BUILD, BenchError, Command, run_pipeline

READERS = min(16, os.cpu_count() or 1)


@dataclass(frozen=True)
class Summary:
    keys: int
    bytes: int
    digest: int
    ordered: bool
    first: str  # hex, which sorts as the bytes do
    last: str
    # Of sorted keys: D as if there were no others, and what the first and last share with their neighbours.
    prefix_sum: int
    first_lcp: int
    last_lcp: int


@dataclass(frozen=True)
class Totals:
    keys: int
    bytes: int
    digest: int


def _summarize_one(command: Command) -> Summary:
    return Summary(**json.loads(run_pipeline([command, [BUILD / "key_summary"]])))


def summarize(commands: Sequence[Command], at_once: int = READERS) -> list[Summary]:
    """Summarizes the keys that each command prints."""
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(_summarize_one, commands))


def add_up(summaries: Sequence[Summary | Totals]) -> Totals:
    return Totals(
        sum(summary.keys for summary in summaries),
        sum(summary.bytes for summary in summaries),
        sum(summary.digest for summary in summaries) % 2**64,
    )


def _prefix_sum(parts: Sequence[Summary]) -> int:
    """D of sorted parts, none empty. The keys at their ends have a neighbour in another part."""
    across = [len(os.path.commonprefix([a.last, b.first])) // 2 for a, b in itertools.pairwise(parts)]
    total = 0
    for part, before, after in zip(parts, [0, *across], [*across, 0], strict=False):
        ends = [(part.first, part.first_lcp, before), (part.last, part.last_lcp, after)]
        total += part.prefix_sum
        for key, inside, outside in ends if part.keys > 1 else [(part.first, 0, max(before, after))]:
            total += min(len(key) // 2, 1 + max(inside, outside)) - min(len(key) // 2, 1 + inside)
    return total


def check_parts(part_readers: Sequence[Command], expected: Totals, at_once: int = READERS) -> int:
    """Raises unless the parts, in this order, hold the input's keys, sorted. Returns their D."""
    return check_summaries(summarize(part_readers, at_once), expected)


def check_summaries(parts: Sequence[Summary], expected: Totals) -> int:
    if add_up(parts) != expected:
        raise BenchError(f"wrong answer: the output has {add_up(parts)}, and the input {expected}")
    for number, part in enumerate(parts):
        if not part.ordered:
            raise BenchError(f"wrong answer: part {number} is out of order")
    filled = [(number, part) for number, part in enumerate(parts) if part.keys > 0]
    for (number, before), (_, after) in itertools.pairwise(filled):
        if before.last > after.first:
            raise BenchError(f"wrong answer: part {number} ends after the next one starts")
    return _prefix_sum([part for _, part in filled])

"""Checks an output against its input, with a program that shares no code with the product."""

import itertools
import json
import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from .shell import BUILD, BenchError, Command, run, show


@dataclass(frozen=True)
class Summary:
    keys: int
    bytes: int
    digest: int
    ordered: bool
    first: str  # hex, which sorts as the bytes do
    last: str


@dataclass(frozen=True)
class Totals:
    keys: int
    bytes: int
    digest: int


def _summarize_one(command: Command) -> Summary:
    pipeline = f"{show(command)} | {show([BUILD / 'key_summary'])}"
    return Summary(**json.loads(run(["bash", "-o", "pipefail", "-c", pipeline])))


def summarize(commands: Sequence[Command]) -> list[Summary]:
    """Summarizes the keys that each command prints."""
    with ThreadPoolExecutor(min(16, os.cpu_count() or 1)) as pool:
        return list(pool.map(_summarize_one, commands))


def add_up(summaries: Sequence[Summary]) -> Totals:
    return Totals(
        sum(summary.keys for summary in summaries),
        sum(summary.bytes for summary in summaries),
        sum(summary.digest for summary in summaries) % 2**64,
    )


def check_parts(part_readers: Sequence[Command], expected: Totals) -> None:
    """Raises unless the parts, in this order, hold the input's keys, sorted."""
    parts = summarize(part_readers)
    if add_up(parts) != expected:
        raise BenchError(f"wrong answer: the output has {add_up(parts)}, and the input {expected}")
    for number, part in enumerate(parts):
        if not part.ordered:
            raise BenchError(f"wrong answer: part {number} is out of order")
    filled = [(number, part) for number, part in enumerate(parts) if part.keys > 0]
    for (number, before), (_, after) in itertools.pairwise(filled):
        if before.last > after.first:
            raise BenchError(f"wrong answer: part {number} ends after the next one starts")

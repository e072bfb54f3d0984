"""What a job must produce, worked out from its input in the plainest way."""

import bisect
import functools
import hashlib
import itertools
import os
from collections.abc import Iterable, Iterator

from .answers import is_merge, option, options
from .inputs import as_text
from .nights import lines_by_file
from .record import Event
from .table import Takedown


def without_headers(lines: list[bytes]) -> Iterator[bytes]:
    """By docs/input.md, as far as these inputs go: none has a byte order mark or a CDXJ keyword."""
    at_start = True
    for line in lines:
        marked = line.startswith(b" CDX ") or (at_start and line.startswith(b"!"))
        if not marked or b"\r" in line.rstrip(b"\r"):
            at_start = at_start and not line.strip(b" \t\r")
            yield line


def common_prefix(a: bytes, b: bytes) -> int:
    size = min(len(a), len(b))
    difference = int.from_bytes(a[:size], "big") ^ int.from_bytes(b[:size], "big")
    return size - (difference.bit_length() + 7) // 8


def printed(read: Event, expected: bytes) -> bool:
    """A read that failed may have printed the start of what was due, and nothing else."""
    due = expected if read["code"] == 0 else expected[: read["bytes"]]
    return len(due) == read["bytes"] and hashlib.sha1(due).hexdigest() == read["sha1"]


def named_by(event: Event, prefix_option: str) -> Takedown:
    """The keys that a takedown hides, or a job removes."""
    prefixes = tuple(map(os.fsencode, options(event, prefix_option)))
    return Takedown(prefixes, frozenset(map(bytes.fromhex, event["removed"])))


def without(keys: Iterable[bytes], takedowns: Iterable[Takedown]) -> list[bytes]:
    for prefixes, gone, _ in takedowns:
        keys = [key for key in keys if key not in gone and not key.startswith(prefixes)]
    return list(keys)


def select(read: Event, keys: list[bytes]) -> list[bytes]:
    if (low := option(read, "--from")) is not None:
        keys = keys[bisect.bisect_left(keys, os.fsencode(low)) :]
    if (high := option(read, "--to")) is not None:
        keys = keys[: bisect.bisect_left(keys, os.fsencode(high))]
    start = os.fsencode(option(read, "--prefix") or "")
    return [key for key in keys if key.startswith(start)] if start else keys


class Version:
    """The table that one `submit` asked for, or one `merge` into `base`. It is a plain multiset."""

    def __init__(self, submit: Event, base: list[bytes], part_keys: list[int] | None) -> None:
        shape, seed, size = submit["recipe"]
        files = lines_by_file((shape, seed, size), submit["holders"], tuple(submit["changes"])).values()
        self.submit = submit
        self.part_keys = part_keys  # if some `ls` has shown them
        self.input_keys = len(base) + sum(map(len, files))
        self.input_bytes = self.input_keys + sum(sum(map(len, lines)) for lines in (base, *files))
        skips = "--skip-cdx-header" in submit["words"]
        lines = itertools.chain(base, *(map(without_headers, files) if skips else files))
        # Whoever submits to a table with takedowns is the one who makes them, and so knows those in force.
        # A merge keeps their keys stored.
        applied = () if is_merge(submit) else submit.get("takedowns", ())
        takedowns = [named_by(one, "--prefix") for one in applied]
        self.input = sorted(without(lines, [named_by(submit, "--remove-prefix"), *takedowns]))
        self.keys = list(dict.fromkeys(self.input)) if "-u" in submit["words"] else self.input

    @functools.cached_property
    def text(self) -> bytes:
        return as_text(self.keys)

    @functools.cached_property
    def prefix_sum(self) -> int:
        shared = [0, *itertools.starmap(common_prefix, itertools.pairwise(self.input)), 0]
        return sum(min(len(key), 1 + max(shared[at : at + 2])) for at, key in enumerate(self.input))

    def part(self, number: int) -> list[bytes]:
        assert self.part_keys is not None
        return self.keys[sum(self.part_keys[:number]) : sum(self.part_keys[: number + 1])]

    def explains(self, read: Event, takedowns: tuple[Takedown, ...]) -> bool:
        """Whether this `cat` may have read this version."""
        if (part := option(read, "--part")) is not None:
            return self._explains_part(read, int(part), takedowns)
        return printed(read, as_text(without(select(read, self.keys), takedowns)))

    def _explains_part(self, read: Event, number: int, takedowns: tuple[Takedown, ...]) -> bool:
        if self.part_keys is not None:
            due = without(select(read, self.part(number)), takedowns)
            return number < len(self.part_keys) and printed(read, as_text(due))
        # Nobody saw where this version was cut, so any stretch of whole lines will do.
        shown = as_text(without(self.keys, takedowns))
        text, head = b"\n" + shown, b"\n" + bytes.fromhex(read["head"])
        at = text.find(head)
        while at >= 0:
            stretch = shown[at : at + read["bytes"]]
            if printed(read, stretch) and (read["code"] != 0 or stretch.endswith(b"\n")):
                return True
            at = text.find(head, at + 1)
        return False

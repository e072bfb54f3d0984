"""What a job must produce, worked out from its input in the plainest way."""

import bisect
import functools
import hashlib
import itertools
import os

from .inputs import as_text, make_keys
from .record import Event


def option(event: Event, name: str) -> str | None:
    words = event["words"]
    return words[words.index(name) + 1] if name in words else None


def common_prefix(a: bytes, b: bytes) -> int:
    size = min(len(a), len(b))
    difference = int.from_bytes(a[:size], "big") ^ int.from_bytes(b[:size], "big")
    return size - (difference.bit_length() + 7) // 8


def printed(read: Event, expected: bytes) -> bool:
    """A read that failed may have printed the start of what was due, and nothing else."""
    due = expected if read["code"] == 0 else expected[: read["bytes"]]
    return len(due) == read["bytes"] and hashlib.sha1(due).hexdigest() == read["sha1"]


def select(read: Event, keys: list[bytes]) -> list[bytes]:
    if (low := option(read, "--from")) is not None:
        keys = keys[bisect.bisect_left(keys, os.fsencode(low)) :]
    if (high := option(read, "--to")) is not None:
        keys = keys[: bisect.bisect_left(keys, os.fsencode(high))]
    start = os.fsencode(option(read, "--prefix") or "")
    return [key for key in keys if key.startswith(start)] if start else keys


class Version:
    """The table that one `submit` asked for."""

    def __init__(self, submit: Event) -> None:
        self.submit = submit
        self.input = sorted(make_keys(tuple(submit["recipe"])))
        self.keys = list(dict.fromkeys(self.input)) if "-u" in submit["words"] else self.input
        self.part_keys: list[int] | None = None  # once some `ls` has shown them

    @functools.cached_property
    def text(self) -> bytes:
        return as_text(self.keys)

    def prefix_sum(self) -> int:
        shared = [0, *itertools.starmap(common_prefix, itertools.pairwise(self.input)), 0]
        return sum(min(len(key), 1 + max(shared[at : at + 2])) for at, key in enumerate(self.input))

    def part(self, number: int) -> list[bytes]:
        assert self.part_keys is not None
        return self.keys[sum(self.part_keys[:number]) : sum(self.part_keys[: number + 1])]

    def explains(self, read: Event) -> bool:
        """Whether this `cat` may have read this version."""
        if (part := option(read, "--part")) is not None:
            return self._explains_part(read, int(part))
        return printed(read, as_text(select(read, self.keys)))

    def _explains_part(self, read: Event, number: int) -> bool:
        if self.part_keys is not None:
            return number < len(self.part_keys) and printed(read, as_text(select(read, self.part(number))))
        # Nobody saw where this version was cut, so any stretch of whole lines will do.
        text, head = b"\n" + self.text, b"\n" + bytes.fromhex(read["head"])
        at = text.find(head)
        while at >= 0:
            stretch = self.text[at : at + read["bytes"]]
            if printed(read, stretch) and (read["code"] != 0 or stretch.endswith(b"\n")):
                return True
            at = text.find(head, at + 1)
        return False

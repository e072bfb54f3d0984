"""A table's keys as tuples of interned, sorted buckets, and the answers that they give."""

import bisect
import collections
import functools
import re
import zlib
from typing import NamedTuple

from recorder import keys

EDGES = [f"org,h{host:03d})/{rest}".encode() for host in range(keys.HOSTS) for rest in ("", "p2", "p3")]


class Bucket:
    known: dict = {}

    def __new__(cls, lines):
        lines = tuple(lines)
        if (self := cls.known.get(lines)) is None:
            self = cls.known[lines] = object.__new__(cls)
            self.lines, self.bytes = lines, sum(map(len, lines)) + len(lines)
        return self

    @functools.cached_property
    def unique(self):
        return Bucket(dict.fromkeys(self.lines))


class Content:
    known: dict = {}

    def __new__(cls, buckets):
        buckets = tuple(buckets)
        if (self := cls.known.get(buckets)) is None:
            self = cls.known[buckets] = object.__new__(cls)
            self.buckets = buckets
        return self

    count = functools.cached_property(lambda self: sum(len(one.lines) for one in self.buckets))
    bytes = functools.cached_property(lambda self: sum(one.bytes for one in self.buckets))
    unique = functools.cached_property(lambda self: Content(one.unique for one in self.buckets))


NONE = Bucket(())
EMPTY = Content([NONE] * (len(EDGES) + 1))
cache = functools.cache


def freeze(recipes):
    return tuple(map(tuple, recipes))


@cache
def content_of(recipes):
    if len(recipes) > 1:
        return plus(content_of(recipes[:-1]), content_of(recipes[-1:]))
    dealt = collections.defaultdict(list)
    for key in keys.expand(recipes):
        dealt[bisect.bisect(EDGES, key)].append(key)
    return Content(Bucket(sorted(dealt[at])) if at in dealt else NONE for at in range(len(EDGES) + 1))


@cache
def bucket_plus(one, other):
    return Bucket(sorted(one.lines + other.lines))


@cache
def plus(one, other):
    return Content(a if b is NONE else bucket_plus(a, b) for a, b in zip(one.buckets, other.buckets))


class Mask:
    """Keys and prefixes to leave out."""

    known: dict = {}

    def __new__(cls, listed, prefixes=()):
        name = frozenset(listed), tuple(prefixes)
        if (self := cls.known.get(name)) is None:
            self = cls.known[name] = object.__new__(cls)
            self.listed, self.prefixes = name
            self.places = {bisect.bisect(EDGES, key) for key in self.listed}
            for prefix in prefixes:
                self.places |= set(
                    range(bisect.bisect(EDGES, prefix), bisect.bisect(EDGES, prefix + b"\xff") + 1)
                )
        return self


@cache
def bucket_minus(one, mask):
    return Bucket(key for key in one.lines if key not in mask.listed and not key.startswith(mask.prefixes))


@cache
def minus(content, mask):
    buckets = list(content.buckets)
    for at in mask.places:
        buckets[at] = bucket_minus(buckets[at], mask)
    return Content(buckets)


class Marks(NamedTuple):
    """What a table remembers of its removals."""

    mask: Mask = Mask(())
    spared: frozenset = frozenset()  # keys that were added after a prefix of theirs was removed


@cache
def marks_after(marks, added, removed):
    """After a merge that adds this content, and then removes the keys of this mask."""
    if marks == Marks() and removed is Mask(()):
        return marks
    again = {key for at in marks.mask.places for key in added.buckets[at].lines}
    spared = marks.spared | {key for key in again if key.startswith(marks.mask.prefixes)}
    prefixes = sorted({*marks.mask.prefixes, *removed.prefixes})
    return Marks(
        Mask(marks.mask.listed - again | removed.listed, prefixes),
        frozenset(key for key in spared - removed.listed if not key.startswith(removed.prefixes)),
    )


@cache
def unmarked(content, marks):
    buckets = list(content.buckets)
    for at in marks.mask.places:
        left = marks.spared.union(bucket_minus(buckets[at], marks.mask).lines)
        buckets[at] = Bucket(key for key in buckets[at].lines if key in left)
    return Content(buckets)


def has(content, key):
    return key in content.buckets[bisect.bisect(EDGES, key)].lines


def forms_of(line):
    """All lines that the recipes can make with this one's key, time, file and offset."""
    return frozenset(re.sub(rb"text/(html|v\d)", b"text/" + one, line) for one in (b"html", b"v0", b"v1"))


@functools.lru_cache(2_000_000)
def lcp(a, b):
    size = min(len(a), len(b))
    return size - ((int.from_bytes(a[:size], "big") ^ int.from_bytes(b[:size], "big")).bit_length() + 7) // 8


@cache
def bucket_d(bucket, before, after):
    shared = [before, *map(lcp, bucket.lines, bucket.lines[1:]), after]
    return sum(min(len(key), max(a, b) + 1) for key, a, b in zip(bucket.lines, shared, shared[1:]))


def prefix_sum(content):
    full = [one for one in content.buckets if one.lines]
    shared = [0, *(lcp(a.lines[-1], b.lines[0]) for a, b in zip(full, full[1:])), 0]
    return sum(map(bucket_d, full, shared, shared[1:]))


@cache
def bucket_diff(old, new):
    counts = collections.Counter(new.lines)
    counts.subtract(old.lines)
    return sorted(item for item in counts.items() if item[1])


def changes(old, new):
    return [one for a, b in zip(old.buckets, new.buckets) if a is not b for one in bucket_diff(a, b)]


@cache
def most_of(a, b):
    return (
        a
        if a is b
        else Bucket(sorted((collections.Counter(a.lines) | collections.Counter(b.lines)).elements()))
    )


def digest(lines):
    body = b"\n".join(lines) + b"\n" if lines else b""
    return f"{len(body)}:{zlib.crc32(body):08x}{zlib.adler32(body):08x}"


def selected(contents, masks, query):
    q = dict(query)
    low = max(q.get("prefix", ""), q.get("from", "")).encode()
    high = q["to"].encode() if "to" in q else None
    if prefix := q.get("prefix", "").encode():
        high = prefix[:-1] + bytes([prefix[-1] + 1])
    buckets, count = [], 0
    for at in range(bisect.bisect(EDGES, low), (bisect.bisect(EDGES, high) if high else len(EDGES)) + 1):
        one = functools.reduce(most_of, [content.buckets[at] for content in contents])
        buckets.append(functools.reduce(bucket_minus, [mask for mask in masks if at in mask.places], one))
        count += len(buckets[-1].lines) * (len(buckets) > 1)
        if "sort" not in q and 0 < q.get("limit", 0) <= count:
            break
    return tuple(buckets), low, high, q.get("limit"), "sort" in q, q.get("short")


def lines_of(buckets, low, high, limit, reverse, short):
    lines = [key for one in buckets for key in one.lines]
    lines = lines[bisect.bisect_left(lines, low) : bisect.bisect_left(lines, high) if high else None]
    lines = lines[::-1] if reverse else lines
    lines = lines if not limit else lines[:limit] if limit > 0 else lines[limit:]
    return [b" ".join(key.split(b" ")[:2]) for key in lines] if short else lines


@cache
def selection_digest(selection):
    return digest(lines_of(*selection))


@cache
def answer(contents, masks, query):
    return selection_digest(selected(contents, masks, query))


@cache
def diff_answer(old, new, masks):
    found = changes(functools.reduce(minus, masks, old), functools.reduce(minus, masks, new))
    return digest(
        [(b"+\t" if count > 0 else b"-\t") + key for key, count in found for _ in range(abs(count))]
    )

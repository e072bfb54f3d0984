"""An exact model of tables that have one writer, and of what each kind of read must give."""

import bisect
import hashlib
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from .inputs import as_text

Keys = list[bytes]


class Hiding(NamedTuple):
    prefixes: tuple[bytes, ...] = ()
    keys: frozenset[bytes] = frozenset()


class Restored(NamedTuple):
    """A backup that has appended lines, which stay guarded once it is restored."""

    place: str
    number: int
    posts: frozenset[str]

    def yields_to(self, other: "Restored | None", place: str, number: int) -> bool:
        """To a backup that has the same lines, or to a later one from its place."""
        is_later = place == self.place and number >= self.number
        return is_later or (other is not None and self.posts <= other.posts)


class Version(NamedTuple):
    keys: Keys  # as stored, in order
    posts: frozenset[str] = frozenset()  # the appends since the last `submit` or `restore`
    replaced: int = 0
    is_append: bool = False
    restored: Restored | None = None
    is_delete: bool = False


@dataclass(frozen=True)
class Ledger:
    """What a name stands for. Takedowns outlast the table, and versions that are no longer kept stay here."""

    versions: dict[int, Version] = field(default_factory=dict)
    current: int = 0
    last: int = 0  # of all numbers so far, those of a removed table too
    takedowns: dict[int, Hiding] = field(default_factory=dict)
    members: tuple[str, ...] = ()  # of a view

    @property
    def now(self) -> Version:
        return self.versions.get(self.current, Version([]))


Books = dict[str, Ledger]


def without(keys: Keys, hidings: Iterable[Hiding]) -> Keys:
    for prefixes, whole in hidings:
        keys = [key for key in keys if not key.startswith(prefixes) and key not in whole]
    return keys


def shown(books: Books, name: str, start: bytes = b"", end: bytes = b"\xff") -> Keys | None:
    """None if there is no such table or version."""
    table, _, number = name.partition("@")
    ledger = books[table]
    if ledger.members:
        most: Counter[bytes] = Counter()
        for member in ledger.members:
            if (keys := shown(books, member, start, end)) is None:
                return None
            most |= Counter(keys)
        return without(sorted(most.elements()), hidings_of(books, table, *ledger.members))
    if (version := ledger.versions.get(int(number or ledger.current))) is None:
        return None
    keys = version.keys[bisect.bisect_left(version.keys, start) : bisect.bisect_left(version.keys, end)]
    return without(keys, hidings_of(books, table))


def hidings_of(books: Books, *names: str) -> list[Hiding]:
    return [hiding for name in names for hiding in books[name].takedowns.values()]


def hidden_by(books: Books, name: str) -> list[Hiding]:
    return hidings_of(books, name.split("@")[0])


def difference(books: Books, before: str, after: str) -> Keys | None:
    old, new = shown(books, before), shown(books, after)
    if old is None or new is None:
        return None
    copies = Counter(new)
    copies.subtract(old)
    hidings = hidden_by(books, before) + hidden_by(books, after)
    changed = without(sorted(key for key in copies if copies[key]), hidings)
    return [(b"+\t" if copies[key] > 0 else b"-\t") + key for key in changed for _ in range(abs(copies[key]))]


class Entry(NamedTuple):
    """A change, which took effect between these times."""

    start: float
    end: float
    books: Books
    what: str


class Read(NamedTuple):
    start: float
    end: float
    what: str
    due: Callable[[Books], Keys | None]
    size: int
    digest: bytes | None  # none if it found no table or version
    is_whole: bool = True

    def fits(self, books: Books) -> bool:
        keys = self.due(books)
        if keys is None or self.digest is None:
            return keys is None and self.digest is None
        return digest_of(as_text(keys)[: None if self.is_whole else self.size]) == self.digest


def digest_of(text: bytes) -> bytes:
    return hashlib.sha1(text).digest()


def was_overtaken(entries: list[Entry], read: Read, names: list[str]) -> bool:
    """Whether a takedown of what it read came meanwhile, and hides a key that it had yet to print."""

    def hidings(books: Books) -> set[Hiding]:
        tables = [name.partition("@")[0] for name in names]
        return {*hidings_of(books, *tables, *(member for one in tables for member in books[one].members))}

    begun = [entry for entry in entries if entry.start <= read.end]
    first = max(at for at, entry in enumerate(begun) if entry.end <= read.start)
    for at, opened in enumerate(begun[first:], first):
        if not read.fits(opened.books):
            continue
        left = as_text(read.due(opened.books) or [])[read.size :].split(b"\n")[:-1]
        left = [line.partition(b"\t")[2] for line in left] if len(names) == 2 else left  # a diff's
        later = set[Hiding]().union(*(hidings(entry.books) for entry in begun[at:]))
        if without(left, later - hidings(opened.books)) != left:
            return True
    return False


def find_unexplained(entries: list[Entry], reads: list[Read]) -> str:
    """Gives each read the earliest change that explains it, given all that ended before it began."""
    ends = sorted((entry.end, number) for number, entry in enumerate(entries))
    least = 0
    for read in sorted(reads, key=lambda one: one.start):
        while ends and ends[0][0] < read.start:
            least = max(least, ends.pop(0)[1])
        possible = range(least, bisect.bisect_right(entries, read.end, key=lambda entry: entry.start))
        number = next((at for at in possible if read.fits(entries[at].books)), None)
        if number is None:
            said = "nothing" if read.digest is None else f"{read.size} bytes"
            stale = [entry.what for entry in entries[:least] if read.fits(entry.books)][-1:]
            changes = [entries[at].what for at in possible]
            return f"{read.what} gave {said} from {read.start} to {read.end}, in {changes}; it fits {stale}"
        if number > least:
            bisect.insort(ends, (read.end, number))
    return ""

"""The model of a table's versions and takedowns."""

from dataclasses import dataclass, replace
from typing import NamedTuple

# The jobs whose input a version holds: a `submit`, then each `merge` since.
Lineage = tuple[str, ...]


class Commit(NamedTuple):
    number: int
    lineage: Lineage
    replaced: int


class Takedown(NamedTuple):
    prefixes: tuple[bytes, ...]
    keys: frozenset[bytes]
    lifted: bool = False


@dataclass(frozen=True)
class Table:
    """Its default value is no table. Versions beyond `kept` may be there or not."""

    commits: tuple[Commit, ...] = ()
    kept: tuple[int, ...] = ()  # in the order in which they were last current
    keep: int = 2
    highest: int = 0  # of all numbers so far, those of a removed table too
    takedowns: tuple[Takedown, ...] = ()  # by id, from 1

    @property
    def current(self) -> int:
        return self.kept[-1] if self.kept else 0

    def lineage(self, number: int | None = None) -> Lineage:
        """Empty if there never was such a version."""
        return next((one.lineage for one in self.commits if one.number == (number or self.current)), ())

    def next_numbers(self) -> set[int]:
        return {self.highest + 1} if self.current else {1, self.highest + 1}

    def committed(self, number: int, lineage: Lineage, keep: int | None) -> "Table":
        commits = (*self.commits, Commit(number, lineage, self.current))
        return replace(self, commits=commits, keep=keep or self.keep, highest=number).made_current(number)

    def made_current(self, number: int) -> "Table":
        return replace(self, kept=(*(one for one in self.kept if one != number), number)[-self.keep :])

    def replaced(self) -> int:
        """The version that was current before the current one was committed, or 0."""
        return next((one.replaced for one in self.commits if one.number == self.current), 0)

    def removed(self) -> "Table":
        return Table(highest=self.highest, takedowns=self.takedowns)

    def taken_down(self, takedown: Takedown) -> "Table":
        return replace(self, takedowns=(*self.takedowns, takedown))

    def lifted(self, number: int) -> "Table":
        each = (one._replace(lifted=one.lifted or at == number) for at, one in enumerate(self.takedowns, 1))
        return replace(self, takedowns=tuple(each))

    def in_force(self) -> tuple[Takedown, ...]:
        return tuple(one for one in self.takedowns if not one.lifted)

    def __str__(self) -> str:
        return f"version {self.current} of {' + '.join(self.lineage())}" if self.current else "absent"

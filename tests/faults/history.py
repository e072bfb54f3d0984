"""Whether what happened to one table could have happened one step at a time (Wing and Gong)."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from .table import Table


@dataclass(frozen=True)
class Step:
    """Takes effect at one instant between `start` and `end`. With an endless `end`, it may never."""

    start: float
    end: float
    outcomes: Callable[[Table], Iterable[Table]]  # none if it cannot have met the table in that state
    label: str
    queued: float | None = None  # for a commit: from then on, later submissions must commit after it


@dataclass(frozen=True)
class Explanation:
    states: list[Table]  # of the order that got furthest
    stuck: Step | None  # what that order could not place


def goes_before(first: Step, second: Step) -> bool:
    return first.queued is not None and second.queued is not None and first.queued < second.start


def explain(steps: list[Step]) -> Explanation:
    steps = sorted(steps, key=lambda step: step.end)
    needs = [sum(1 << at for at, other in enumerate(steps) if goes_before(other, step)) for step in steps]
    first = (0, Table())
    parents: dict[tuple[int, Table], tuple[int, Table] | None] = {first: None}
    stack, best, furthest = [first], first, (0, 0)
    stuck = None
    while stack:
        placed, table = state = stack.pop()
        waiting = [at for at in range(len(steps)) if not placed >> at & 1]
        if not waiting or steps[waiting[0]].end == math.inf:
            best, stuck = state, None
            break
        if (waiting[0], -len(waiting)) > furthest or not stuck:
            best, furthest, stuck = state, (waiting[0], -len(waiting)), steps[waiting[0]]
        # The step that ended first is tried first.
        for at in reversed(waiting):
            if steps[at].start > steps[waiting[0]].end or needs[at] & ~placed:
                continue
            for outcome in steps[at].outcomes(table):
                if (following := (placed | 1 << at, outcome)) not in parents:
                    parents[following] = state
                    stack.append(following)
    path = [best]
    while parent := parents[path[-1]]:
        path.append(parent)
    return Explanation([table for _, table in reversed(path)], stuck)

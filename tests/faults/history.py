"""Whether what happened to one table's name could have happened one step at a time (Wing and Gong)."""

import math
from dataclasses import dataclass

ABSENT = "no table"


@dataclass(frozen=True)
class Step:
    """Takes effect at one instant between `start` and `end`. With an endless `end`, it may never."""

    start: float
    end: float
    finds: frozenset[str] | None  # the versions that it may have found, or None for any
    leaves: str | None  # None if it changes nothing
    label: str


def find_impossible(steps: list[Step]) -> Step | None:
    """Returns the step that the furthest order of them could not place, or None if some order works."""
    steps = sorted(steps, key=lambda step: step.end)
    seen = {(0, ABSENT)}
    stack = [(0, ABSENT)]
    furthest = 0
    while stack:
        placed, version = stack.pop()
        waiting = [at for at in range(len(steps)) if not placed >> at & 1]
        if not waiting or steps[waiting[0]].end == math.inf:
            return None
        furthest = max(furthest, waiting[0])
        for at in waiting:
            step = steps[at]
            if step.start > steps[waiting[0]].end or (step.finds is not None and version not in step.finds):
                continue
            state = (placed | 1 << at, step.leaves or version)
            if state not in seen:
                seen.add(state)
                stack.append(state)
    return steps[furthest]

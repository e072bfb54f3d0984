"""The record of a run: one JSON object a line, for each command that a client ran and each fault."""

import json
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Event = dict[str, Any]

# How long anything may take once the faults have healed. It is long, as many runs share few cores.
PROGRESS_LIMIT_S = 120


class Stalled(Exception):
    """A healthy cluster did not get somewhere in time."""


def await_true(
    condition: Callable[[], object], what: str, gap_s: float = 0.2, limit_s: float = PROGRESS_LIMIT_S
) -> None:
    deadline = time.monotonic() + limit_s
    while not condition():
        if time.monotonic() > deadline:
            raise Stalled(f"waited {limit_s} s for {what}")
        time.sleep(gap_s)


class Record:
    """Times are Unix seconds, like those in the nodes' logs, but never step back."""

    def __init__(self, path: Path) -> None:
        self.events: list[Event] = []
        self._file = path.open("w")
        self._lock = threading.Lock()
        self._offset = time.time() - time.monotonic()

    def now(self) -> float:
        return self._offset + time.monotonic()

    def add(self, kind: str, **fields: Any) -> Event:
        event = {"kind": kind, "end": self.now(), **fields}
        with self._lock:
            self.events.append(event)
            print(json.dumps(event), file=self._file, flush=True)
        return event

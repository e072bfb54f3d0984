"""Starts cases only while the cores that they need are free, since a starved set-up runs out of time."""

import contextlib
import json
import threading
from pathlib import Path

PATH = Path(__file__).with_name("cores.json")
CORES_OF = json.loads(PATH.read_text())  # each case's CPU time, over its duration
UNMEASURED = 0.5


class Admission:
    def __init__(self, cores):
        self.cores = cores
        self.running: list[float] = []
        self.next_in_line = threading.Lock()  # so that light cases cannot overtake a heavy one for ever
        self.changed = threading.Condition()

    @contextlib.contextmanager
    def of(self, name):
        need = CORES_OF.get(name, UNMEASURED)
        with self.next_in_line, self.changed:
            self.changed.wait_for(lambda: not self.running or sum(self.running) + need <= self.cores)
            self.running.append(need)
        try:
            yield
        finally:
            with self.changed:
                self.running.remove(need)
                self.changed.notify()


def save_cores(outcomes):
    measured = {name: round(outcome.cpu_seconds / outcome.seconds, 2) for name, outcome in outcomes.items()}
    PATH.write_text(json.dumps(CORES_OF | measured, indent=0, sort_keys=True) + "\n")

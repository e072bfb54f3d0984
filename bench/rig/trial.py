"""One timed sort, and what every contender must offer for it."""

import contextlib
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, Protocol

from .answers import check_parts
from .shell import BenchError, Command
from .testbed import Testbed
from .traffic import Timeline, payload_bytes, record_timeline, reset_payload_counts, retransmitted_segments
from .workload import Workload


@dataclass
class Trial:
    contender: str
    night: int = 1
    night_kind: str = "first"
    input_bytes: int = 0
    seconds: float = 0
    mirrored_seconds: float | None = None  # from the same start
    report: dict[str, Any] | None = None  # the product's, at commit
    final_report: dict[str, Any] | None = None  # and after the mirror
    explanation: str = ""  # what `job explain` prints
    commit_cpu_seconds: float | None = None  # of the nodes
    cpu_seconds: float | None = None  # likewise, to the end of the mirror
    disk_bytes: list[int] = field(default_factory=list)  # of each node, afterwards
    kernel_bytes: int | None = None  # to the end of the mirror
    retransmitted_segments: int | None = None
    timeline: Timeline = field(default_factory=Timeline)


class Contender(Protocol):
    name: str

    def sort(self, trial: Trial) -> None:
        """Returns once the output is committed. This is what is timed."""

    def settle(self, trial: Trial) -> bool:
        """Waits for the mirror, and says whether there was one."""

    def part_readers(self) -> Sequence[Command]:
        """For each part of the output, in order, a command that prints it."""


@contextlib.contextmanager
def _observed(testbed: Testbed, trial: Trial) -> Iterator[None]:
    with testbed.capped():
        retransmitted_before = retransmitted_segments(testbed)
        reset_payload_counts(testbed)
        with record_timeline(testbed) as trial.timeline:
            yield
        trial.kernel_bytes = payload_bytes(testbed)
        trial.retransmitted_segments = retransmitted_segments(testbed) - retransmitted_before


def run_trial(contender: Contender, testbed: Testbed | None, workload: Workload) -> Trial:
    trial = Trial(contender.name, input_bytes=workload.totals.bytes)
    with _observed(testbed, trial) if testbed else contextlib.nullcontext():
        start = time.monotonic()
        contender.sort(trial)
        trial.seconds = time.monotonic() - start
        if contender.settle(trial):
            trial.mirrored_seconds = time.monotonic() - start
    prefix_sum = check_parts(contender.part_readers(), workload.totals)
    if trial.report and trial.report["distinguishing_prefix_sum"] != prefix_sum:
        raise BenchError(f"wrong answer: D is {prefix_sum}, not {trial.report['distinguishing_prefix_sum']}")
    return trial

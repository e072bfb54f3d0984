"""Which nodes a report may call crashed, by the harness's own record of what it did to them."""

import math
from collections.abc import Iterator

from .answers import option
from .record import Event

# A node that has been started or reconnected takes a moment to report in, and longer on busy cores.
RETURN_S = 10
DEFAULT_PATIENCE_S = 600
# Slow links, resets, garbled bytes, disk errors and the death of etcd are not among these.
SILENCING = ("pause", "cut", "cannot", "slow_backup")


class Crashes:
    def __init__(self, events: list[Event]) -> None:
        self.events = sorted(events, key=lambda event: event["end"])
        self.machines = {event["node"]: event["machine"] for event in events if event["kind"] == "started"}

    def next_time(self, after: float, kind: str, **fields: object) -> float:
        later = (event for event in self.events if event["end"] >= after and event["kind"] == kind)
        return next((event["end"] for event in later if fields.items() <= event.items()), math.inf)

    def deaths(self) -> Iterator[tuple[str, float, float, float]]:
        """Each node that ended, when, when it was started again, and by when it must have been back."""
        started: dict[str, float] = {}
        for event in self.events:
            if event["kind"] == "started":
                started[event["node"]] = event["end"]
            if event["kind"] in ("killed", "exit"):
                node, again = event["node"], self.next_time(event["end"], "started", node=event["node"])
                back = min(again + RETURN_S, self.next_time(again, "all_up"))
                # Nobody saw when a node ended by itself.
                yield node, event["end"] if event["kind"] == "killed" else started.get(node, 0), again, back

    def silences(self) -> Iterator[tuple[str, float, float]]:
        for fault in self.events:
            if fault["kind"] == "fault" and fault["name"].startswith(SILENCING):
                healed = self.next_time(
                    fault["end"], "healed", name=fault["name"], machines=fault["machines"]
                )
                nodes = [node for node, machine in self.machines.items() if machine in fault["machines"]]
                yield from ((node, fault["end"], healed) for node in nodes)

    def lifting_the_bound(self, submit: Event, verdict: float) -> set[str]:
        """Those that came back as a new process, or were silent for all of `--patience`."""
        begun = submit["start"]
        patience_s = float((option(submit, "--patience") or str(DEFAULT_PATIENCE_S)).removesuffix("s"))
        absences = [*self.silences(), *((node, died, again) for node, died, again, _ in self.deaths())]
        restarted = {node for node, _, again, back in self.deaths() if again < verdict and back > begun}
        return restarted | {
            node
            for node, start, end in absences
            if end > begun and min(end + RETURN_S, verdict) - start >= patience_s
        }

    def absent(self, verdict: float) -> set[str]:
        dead = {node for node, died, _, back in self.deaths() if died <= verdict <= back}
        return dead | {node for node, start, end in self.silences() if start <= verdict <= end + RETURN_S}

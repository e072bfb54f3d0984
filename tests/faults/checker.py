"""Holds a record to the promises in docs/promises.md. It knows only the commands and their output."""

import math
from collections import defaultdict
from collections.abc import Iterator

from .history import ABSENT, Step, find_impossible
from .inputs import as_text
from .model import Version, option
from .record import Event

Findings = Iterator[str]

OVERHEAD_BYTES_PER_NODE = 256 << 10
VERDICTS = ("committed", "failed", "cancelled")
VERDICT_PHRASES = {
    "failed and committed nothing": "failed",
    "had already failed": "failed",
    "was cancelled; nothing was committed": "cancelled",
    "is cancelled": "cancelled",
    "has already committed": "committed",
}
DISK_ERRORS = ("No space left", "Input/output error")


def show(event: Event) -> str:
    words = " ".join(word for word in event["words"] if "/" not in word)
    words = words.encode(errors="backslashreplace").decode()  # a bound may be any bytes
    return f"`{words}` at {event['end']:.3f} (exit {event['code']}: {event['errors'].strip()[-300:]!r})"


def verdict_of(event: Event) -> str | None:
    """What a command told its user about its job. "refused" says only that it did not commit."""
    for phrase, verdict in VERDICT_PHRASES.items():
        if phrase in event["errors"]:
            return verdict
    if event["kind"] in ("submit", "wait") and event["code"] == 0 and "--detach" not in event["words"]:
        return "committed"
    state = event.get("json", {}).get("state")
    if event["kind"] == "submit" and state == "failed":
        return "refused"
    return state if state in VERDICTS else None


def found_no_table(event: Event) -> bool:
    return event["code"] == 1 and "there is no table named" in event["errors"]


class Checker:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.commands = [event for event in events if "words" in event]
        self.about: dict[str, list[Event]] = defaultdict(list)
        for event in self.commands:
            if event.get("job"):
                self.about[event["job"]].append(event)
        self.committed = {
            submit["job"]: Version(submit)
            for submit in self.of_kind("submit")
            if "committed" in map(verdict_of, self.about.get(submit["job"], []))
        }

    def of_kind(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event["kind"] in kinds]

    def check(self) -> list[str]:
        checks = {
            "verdict": self.check_verdicts,
            "report": self.check_reports,
            "parts": self.check_parts,
            "read": self.check_reads,
            "progress": self.check_progress,
        }
        findings = [f"{name}: {finding}" for name, check in checks.items() for finding in check()]
        return findings + [f"{event['promise']}: {event['what']}" for event in self.of_kind("broken")]

    def check_verdicts(self) -> Findings:
        for job, events in self.about.items():
            told = {verdict for event in events if (verdict := verdict_of(event))}
            if len(told - {"refused"}) > 1 or {"refused", "committed"} <= told:
                yield f"job {job} was said to be {' and '.join(sorted(told))}"
            decided = min((e["end"] for e in events if verdict_of(e) in VERDICTS), default=math.inf)
            known = min((e["end"] for e in events if e["code"] == 0), default=decided)
            for event in events:
                if event["start"] > min(known, decided) and "there is no job" in event["errors"]:
                    yield f"job {job} was forgotten: {show(event)}"
                if event["start"] > decided and "json" in event and not verdict_of(event):
                    yield f"job {job} was open again after its verdict: {show(event)}"

    def check_reports(self) -> Findings:
        for job, version in self.committed.items():
            due = {
                "keys": len(version.keys),
                "input_bytes": sum(map(len, version.input)) + len(version.input),
                "distinguishing_prefix_sum": version.prefix_sum(),
            }
            for event in self.about[job]:
                if event["kind"] in ("submit", "report") and verdict_of(event) == "committed":
                    yield from (f"job {job}: {what}" for what in self.check_report(event, due))

    def check_report(self, event: Event, due: dict[str, int]) -> Findings:
        if not (report := event.get("json")):
            return
        for name, value in due.items():
            if report[name] != value:
                yield f"{name} is {report[name]}, not {value}"
        bound = 2 * due["distinguishing_prefix_sum"] + OVERHEAD_BYTES_PER_NODE * report["nodes"]
        if report["crash_free"] and report["bytes"]["sort"] > bound:
            yield f"sorting took {report['bytes']['sort']} bytes, and the bound is {bound}"
        for name in report.get("declared_lost", []):
            yield from self.check_declared_loss(name, event)
        if not report["crash_free"] and all(f["end"] > event["end"] for f in self.of_kind("fault", "loss")):
            yield "it is not called crash-free, though nothing had failed"

    def check_declared_loss(self, name: str, event: Event) -> Findings:
        """A loss that a job declares must be a real one, before its verdict, and of a node at fault."""
        report = event["json"]
        losses = [
            one for one in self.of_kind("declared") if (one["node"], one["job"]) == (name, report["job"])
        ]
        if report["crash_free"] or not any(one["before_verdict"] for one in losses):
            yield f"{name} is listed as lost, but was not lost while the job ran"
        for loss in losses:
            faults = [one for one in self.of_kind("fault", "far_end") if one["end"] < loss["end"]]
            if not any(loss["machine"] in fault["machines"] for fault in faults):
                yield f"{name} was declared lost, though its machine had no fault"

    def check_parts(self) -> Findings:
        for event in self.of_kind("ls"):
            version = self.committed.get(event.get("json", {}).get("job"))
            if not version:
                continue
            parts = event["json"]["parts"]
            counts = [part["keys"] for part in parts]
            if sum(counts) != len(version.keys) or version.part_keys not in (None, counts):
                yield f"the parts' keys do not add up, or have changed: {show(event)}"
                continue
            version.part_keys = counts
            sizes = [len(as_text(version.part(number))) for number in range(len(parts))]
            if sizes != [part["bytes"] for part in parts]:
                yield f"the parts' sizes are wrong: {show(event)}"
            # Only a key that is too long by itself may have a larger part.
            shared_sizes = [size for size, count in zip(sizes, counts, strict=True) if count > 1]
            if max(shared_sizes, default=0) > float(option(version.submit, "--part-size") or math.inf):
                yield f"a part is over the part size: {show(event)}"

    def check_reads(self) -> Findings:
        for table in {event["table"] for event in self.commands if "table" in event}:
            versions = {job: v for job, v in self.committed.items() if v.submit["table"] == table}
            steps = []
            for event in self.commands:
                step = self.to_step(event, versions) if event.get("table") == table else None
                if step and step.finds == frozenset() and step.end < math.inf:
                    yield f"no committed job explains {step.label}"
                elif step:
                    steps.append(step)
            if stuck := find_impossible(steps):
                yield f"no order of commits and removals explains {stuck.label}"

    def to_step(self, event: Event, versions: dict[str, Version]) -> Step | None:
        start, end, kind, label = event["start"], event["end"], event["kind"], show(event)
        if found_no_table(event):
            return Step(start, end, frozenset([ABSENT]), None, label)
        if kind == "submit" and event["job"] in versions:
            learnt = min(e["end"] for e in self.about[event["job"]] if verdict_of(e) == "committed")
            return Step(start, learnt, None, event["job"], label)
        if kind == "rm":
            return Step(start, end if event["code"] == 0 else math.inf, frozenset(versions), ABSENT, label)
        if kind == "ls" and event["code"] == 0:
            return Step(start, end, frozenset({event["json"]["job"]} & set(versions)), None, label)
        if kind == "cat" and (event["code"] == 0 or event["bytes"] > 0):
            begun = ((job, v) for job, v in versions.items() if v.submit["start"] < end)
            return Step(start, end, frozenset(job for job, v in begun if v.explains(event)), None, label)
        return None

    def check_progress(self) -> Findings:
        for event in self.commands:
            if event.get("hung") or not (event["code"] in (0, 1) or event.get("killed")):
                yield f"a client hung or crashed: {show(event)}"
            elif event["code"] == 1 and not event["errors"].strip():
                yield f"a failure came without a message: {show(event)}"
            elif event["code"] == 1 and event["must_succeed"] and not self.is_answer(event):
                yield f"there was no excuse for {show(event)}"
        for event in self.of_kind("exit"):
            if event["code"] != 1 or not any(error in event["log"] for error in DISK_ERRORS):
                yield f"{event['node']} ended by itself with {event['code']}: {event['log']!r}"

    @staticmethod
    def is_answer(event: Event) -> bool:
        """Whether an exit code of 1 is the cluster's answer to the question, which other checks judge."""
        asks = event["kind"] in ("wait", "cancel", "status", "report")
        if asks and (verdict_of(event) or "there is no job" in event["errors"]):
            return True
        return found_no_table(event) or "has no part" in event["errors"]

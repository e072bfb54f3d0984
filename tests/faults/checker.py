"""Holds a record to the promises in docs/promises.md. It knows only the commands and their output."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import chain

from .history import ABSENT, Step, find_impossible
from .inputs import as_text
from .model import Version, option
from .record import Event

Findings = Iterator[str]

OVERHEAD_BYTES_PER_NODE = 256 << 10
NODE_MEMORY_BYTES = 64 << 20
# What a report says for good from the verdict on, whoever leads.
FIXED_FIELDS = ("seconds", "options", "parts", "ranges", "races", "crash_free", "declared_lost")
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
            "loss": self.check_declared_losses,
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
            events = [
                event
                for event in self.about[job]
                if event["kind"] in ("submit", "report") and "json" in event
                if verdict_of(event) == "committed"
            ]
            for event in events:
                findings = chain(
                    self.check_report(event["json"], due),
                    self.check_crash(event, version.submit),
                    self.check_copies(event, version.submit),
                )
                yield from (f"job {job}: {what}" for what in findings)
            for name in FIXED_FIELDS:
                if len({str(event["json"][name]) for event in events}) > 1:
                    yield f"job {job}: its reports disagree on {name}"

    def check_report(self, report: Event, due: dict[str, int]) -> Findings:
        for name, value in due.items():
            if report[name] != value:
                yield f"{name} is {report[name]}, not {value}"
        bound = 2 * due["distinguishing_prefix_sum"] + OVERHEAD_BYTES_PER_NODE * report["nodes"]
        if report["crash_free"] and report["bytes"]["sort"] > bound:
            yield f"sorting took {report['bytes']['sort']} bytes, and the bound is {bound}"
        for node in report["per_node"]:
            if node["peak_memory_bytes"] > NODE_MEMORY_BYTES and not self.of_kind("sanitized"):
                yield f"{node['name']} took {node['peak_memory_bytes']} bytes of memory"

    def check_crash(self, event: Event, submit: Event) -> Findings:
        """Only a loss while the job ran switches the bound off."""
        report = event["json"]
        for name in report["declared_lost"]:
            if report["crash_free"] or not any(
                (loss["node"], loss["job"], loss["before_verdict"]) == (name, submit["job"], True)
                for loss in self.of_kind("declared")
            ):
                yield f"{name} is listed as lost, but was not lost while the job ran"
        if report["crash_free"]:
            return
        if all(one["end"] > event["end"] for one in self.of_kind("fault", "loss")):
            yield "it is not called crash-free, though nothing had failed"
        # The only copy of other input can be on a node that was lost before the job began.
        since = submit["start"] if submit["input"] == "shared" else 0
        until = (report["submitted_unix_ms"] + 1) / 1000 + report["seconds"]
        takeovers = sorted(self.of_kind("election"), key=lambda one: one["end"])[1:]
        if not any(since <= one["end"] <= until for one in self.of_kind("loss", "declared") + takeovers):
            yield "it is not called crash-free, though no node was lost while it ran"

    def check_copies(self, event: Event, submit: Event) -> Findings:
        """Long random keys cannot shrink, so each shows in the counters, and as replication only once."""
        report = event["json"]
        if submit["recipe"][0] != "tail" or not report["crash_free"]:
            return
        sent, size = report["bytes"], report["input_bytes"]
        if (moved := sent["sort"] + sent["replication"] + sent["mirror"]) < 0.98 * size:
            yield f"the counters have {moved} bytes, too few for a copy of {size}"
        # Keys from a neighbour on the owner's machine, or from damaged runs, go into a spare as well.
        if any(one["end"] < event["end"] for one in self.of_kind("shared_machines", "damage")):
            return
        if sent["replication"] > 1.02 * size + 1000 * report["ranges"] * report["nodes"]:
            yield f"replication took {sent['replication']} bytes, over one copy of {size}"

    def check_declared_losses(self) -> Findings:
        """Whatever became of the job that declared it."""
        for loss in self.of_kind("declared"):
            faults = [one for one in self.of_kind("fault", "far_end") if one["end"] < loss["end"]]
            if not any(loss["machine"] in fault["machines"] for fault in faults):
                yield f"job {loss['job']} declared {loss['node']} lost, though its machine had no fault"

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

"""Holds a record to the promises in docs/promises.md. It knows only the commands and their output."""

import functools
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import chain

from .answers import (
    VERDICTS,
    found_no_table,
    found_no_version,
    is_merge,
    option,
    request_of,
    show,
    verdict_of,
)
from .crashes import Crashes
from .history import Step, explain
from .inputs import as_text
from .model import Version, named_by, select, without
from .record import Event
from .steps import Steps, observing
from .table import Lineage

Findings = Iterator[str]

OVERHEAD_BYTES_PER_NODE = 256 << 10
NODE_MEMORY_BYTES = 64 << 20
# What a report says for good from the verdict on, whoever leads.
FIXED_FIELDS = "seconds options parts ranges races crash_free crashed version base_version changed".split()
# A backup of a running node may catch a source without its runs.
DAMAGING = {"rot_data", "old_disk", "restored_in_place", "rolled_back"}
CLOCK_SLACK_S = 0.01
UNDONE = "was then rolled back or removed"
ABANDONED = "the client went away while it was loading"
GUARDS = ("--allow-empty", "--max-shrink", "was expected")
NO_TABLE = "there is no table named"
TAKEN_DOWN = "were taken down during this"  # read, or export
DISK_ERRORS = ("No space left", "Input/output error")


def verdict_time(report: Event) -> float:
    return (report["submitted_unix_ms"] + 1) / 1000 + report["seconds"]


class Checker:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.commands = [event for event in events if "words" in event]
        self.about: dict[str, list[Event]] = defaultdict(list)
        for event in self.commands:
            if event.get("job"):
                self.about[event["job"]].append(event)
        # A request that is repeated gives the first one's job.
        self.submits = {submit["job"]: submit for submit in reversed(self.of_kind("submit")) if submit["job"]}
        self.committed = {
            job: submit
            for job, submit in self.submits.items()
            if "committed" in map(verdict_of, self.about[job])
        }
        self.crashes = Crashes(events)
        self.steps = Steps(self.committed, self.about, [one["json"] for one in self.listings()])
        # What a merge holds is known only once `check_histories` has found what it came after.
        self.versions = {
            job: self.steps.version((job,)) for job, s in self.committed.items() if not is_merge(s)
        }
        self.bases: dict[str, dict[int, Version]] = {}

    def of_kind(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event["kind"] in kinds]

    def listings(self) -> list[Event]:
        return [event for event in self.of_kind("ls") if "json" in event]

    def reports(self, job: str) -> list[Event]:
        """Those that the cluster gave after the verdict."""
        events = (event for event in self.about[job] if event["kind"] in ("submit", "report"))
        return [event["json"] for event in events if "json" in event and verdict_of(event) in VERDICTS]

    def check(self) -> list[str]:
        checks = {
            "verdict": self.check_verdicts,
            "request": self.check_requests,
            "history": self.check_histories,
            "report": self.check_reports,
            "crash": self.check_crashes,
            "hold-up": self.check_hold_ups,
            "parts": self.check_parts,
            "damage": self.check_damage,
            "progress": self.check_progress,
        }
        findings = [f"{name}: {finding}" for name, check in checks.items() for finding in check()]
        findings += [f"{event['promise']}: {event['what']}" for event in self.of_kind("broken")]
        return list(dict.fromkeys(findings))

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
        for job, submit in self.committed.items():
            if submit.get("unmatched"):
                yield f"job {job} committed, though its pattern matched nothing on some node"

    def check_requests(self) -> Findings:
        requests = Counter(option(submit, "--request-id") for submit in self.committed.values())
        for request, commits in requests.items():
            if request and commits > 1:
                yield f"request {request} was committed {commits} times"
        firsts: dict[tuple[str, str | None], Event] = {}
        for submit in (one for one in self.of_kind("submit") if one["job"] and option(one, "--request-id")):
            name = (submit["table"], option(submit, "--request-id"))
            first = firsts.setdefault(name, submit)
            if submit["job"] != first["job"] and self.died_loading(first):
                firsts[name] = submit
                continue
            refused, undone = ("nothing was done" in submit["errors"], UNDONE in submit["errors"])
            if submit["job"] != first["job"]:
                yield f"the id of job {first['job']} made another: {show(submit)}"
            elif request_of(submit) != request_of(first):
                if not refused and (submit["code"] == 0 or verdict_of(submit)):
                    yield f"another request was taken for that of its id: {show(submit)}"
            elif refused and not (undone and self.was_undone(submit, first["start"])):
                yield f"the same request was refused: {show(submit)}"

    def died_loading(self, submit: Event) -> bool:
        """Whether its client was killed before the end of its upload, and so took no request id."""
        events = self.about[submit["job"]]
        seen = [event["json"] for event in events if "json" in event]
        ended = [one for one in seen if one["state"] != "loading"]
        return (
            bool(submit.get("killed") and ended)
            and (submit["input"] == "upload" or bool({"--remove", "--remove-prefix"} & set(submit["words"])))
            and all(one["state"] == "failed" and ABANDONED in one["error"] for one in ended)
            # Only a job that has its id can be found by it.
            and all(event is submit for event in events if event["kind"] == "submit")
        )

    def check_histories(self) -> Findings:
        for name in {event["table"] for event in self.commands if "table" in event}:
            events = [event for event in self.commands if event.get("table") == name]
            steps = [step for event in events if (step := self.steps.of(event))]
            failed = (event for event in events if event["code"] == 1 and TAKEN_DOWN in event["errors"])
            found = explain(steps + [self.opening(read) for read in failed if read["must_succeed"]])
            if found.stuck:
                yield f"no order of changes explains {found.stuck.label}; {name} was {found.states[-1]}"
            for table in found.states:
                if table.current and (job := table.lineage()[-1]) not in self.bases:
                    self.versions[job] = self.steps.version(table.lineage())
                    self.bases[job] = {
                        one.number: self.steps.version(one.lineage) for one in table.commits[:-1]
                    }

    def check_reports(self) -> Findings:
        for job, version in self.versions.items():
            for report in self.reports(job):
                findings: Findings = chain(
                    self.check_totals(report, version),
                    self.check_change(report, version, self.bases.get(job, {})),
                    self.check_copies(report, version),
                )
                yield from (f"job {job}: {what}" for what in findings)
            for name in FIXED_FIELDS:
                if len({str(report[name]) for report in self.reports(job)}) > 1:
                    yield f"job {job}: its reports disagree on {name}"
        # The bound of a job that did not commit is that of the input that it was given.
        for job, submit in self.submits.items():
            if job not in self.committed and not is_merge(submit) and self.reports(job):
                findings = self.check_bound(self.reports(job)[-1], Version(submit, [], None))
                yield from (f"job {job}: {what}" for what in findings)

    def check_totals(self, report: Event, version: Version) -> Findings:
        due = {"keys": len(version.keys), "input_keys": version.input_keys}
        due |= {"input_bytes": version.input_bytes, "distinguishing_prefix_sum": version.prefix_sum}
        for name, value in due.items():
            if report[name] != value:
                yield f"{name} is {report[name]}, not {value}"
        if report["keys"] + sum(report["dropped"].values()) != report["input_keys"]:
            yield f"{report['keys']} kept lines and {report['dropped']} do not add up to the input"
        yield from self.check_bound(report, version)
        if report["repeated_bytes"] > sum(report["bytes"].values()):
            yield "more bytes were repeated than were sent"
        for node in report["per_node"]:
            if node["peak_memory_bytes"] > NODE_MEMORY_BYTES and not self.of_kind("sanitized"):
                yield f"{node['name']} took {node['peak_memory_bytes']} bytes of memory"

    def check_bound(self, report: Event, version: Version) -> Findings:
        bound = 2 * version.prefix_sum + OVERHEAD_BYTES_PER_NODE * report["nodes"]
        lifted = self.crashes.lifting_the_bound(version.submit, verdict_time(report))
        if report["bytes"]["sort"] > bound and not lifted & set(report["crashed"]):
            yield f"sorting took {report['bytes']['sort']} bytes, and the bound is {bound}"

    @staticmethod
    def check_change(report: Event, version: Version, bases: dict[int, Version]) -> Findings:
        if report["base_version"] and "--from-scratch" in version.submit["words"]:
            yield "it used a base in spite of --from-scratch"
        # The base is unknown if its table was removed meanwhile.
        if not (base := bases.get(report["base_version"])):
            return
        added, removed = report["changed"]["added"], report["changed"]["removed"]
        least = (Counter(version.keys) - Counter(base.keys)).total()
        if added > least and report.get("changed_exact"):
            yield f"{report['changed']} is said to be exact, but only {least} keys are new"
        if added < least or added - removed != len(version.keys) - len(base.keys):
            yield f"{report['changed']} is not the change from {len(base.keys)} keys, with {least} new ones"

    def check_copies(self, report: Event, version: Version) -> Findings:
        """Long random keys cannot shrink, so each shows in the counters, and as replication only once."""
        submit, sent, size = version.submit, report["bytes"], len(version.text)
        if submit["recipe"][0] != "tail" or submit["changes"] or is_merge(submit) or not report["crash_free"]:
            return
        if (moved := sent["sort"] + sent["replication"] + sent["mirror"]) < 0.98 * size:
            yield f"the counters have {moved} bytes, too few for a copy of {size}"
        # Keys from a neighbour on the owner's machine, or from damaged runs, go into a recovery file as well.
        if any(one["end"] < verdict_time(report) for one in self.of_kind("shared_machines", "damage")):
            return
        copies = 2 if report["base_version"] else 1
        limit = 1.02 * copies * version.input_bytes + 1000 * report["ranges"] * report["nodes"]
        if sent["replication"] - report["repeated_bytes"] > limit:
            yield f"{size} bytes cost {sent['replication']} to replicate, {report['repeated_bytes']} again"

    def check_crashes(self) -> Findings:
        """Whatever the verdict."""
        for job, submit in self.submits.items():
            for report in self.reports(job):
                if report["crash_free"] == bool(report["crashed"]):
                    yield f"job {job}: crash_free is {report['crash_free']}, with {report['crashed']} crashed"
                at = verdict_time(report)
                excused = self.crashes.lifting_the_bound(submit, at) | self.crashes.absent(at)
                for node in set(report["crashed"]) - excused:
                    yield f"job {job}: {node} neither restarted, nor was away at the verdict at {at:.3f}"

    def check_hold_ups(self) -> Findings:
        """Pauses, cuts, slow links, resets and garbled bytes fail no job."""
        if not self.of_kind("only_hold_ups"):
            return
        for job, submit in self.submits.items():
            for report in (one for one in self.reports(job)[-1:] if one["state"] == "failed"):
                ended = submit | {"end": verdict_time(report)}
                if not (
                    any(words in report["error"] for words in GUARDS)
                    or (submit.get("killed") and "the client went away" in report["error"])
                    or (is_merge(submit) and self.was_undone(ended, submit["start"]))
                    or (NO_TABLE in report["error"] and is_merge(submit) and self.may_lack_table(ended))
                    or submit.get("unmatched")
                ):
                    yield f"job {job} failed, though no process had ended: {report['error']}"

    def check_parts(self) -> Findings:
        for event in self.listings():
            version = self.versions.get(event["json"]["job"])
            if not version:
                continue
            parts = event["json"]["parts"]
            counts = [part["keys"] for part in parts]
            if sum(counts) != len(version.keys) or version.part_keys != counts:
                yield f"the parts' keys do not add up, or have changed: {show(event)}"
                continue
            sizes = [len(as_text(version.part(number))) for number in range(len(parts))]
            if sizes != [part["bytes"] for part in parts]:
                yield f"the parts' sizes are wrong: {show(event)}"
            # Only a key that is too long by itself may have a larger part.
            shared_sizes = [size for size, count in zip(sizes, counts, strict=True) if count > 1]
            if max(shared_sizes, default=0) > float(option(version.submit, "--part-size") or math.inf):
                yield f"a part is over the part size: {show(event)}"

    def check_damage(self) -> Findings:
        # A file keeps its id if it is renamed.
        rotted = [re.sub(r"/[a-z]+-([^/]*)$", r"/[a-z-]+\1", one["path"]) for one in self.of_kind("rotted")]
        for damage in self.of_kind("damage"):
            earlier = (one for one in self.of_kind("fault") if one["end"] <= damage["end"] + CLOCK_SLACK_S)
            names = {one["name"] for one in earlier if damage["machine"] in one.get("machines", ())}
            if rotted and not any(re.search(rf"{path}\b", damage["what"]) for path in rotted):
                names.discard("rot_data")
            if not names & DAMAGING and not ("fail_fsync" in names and "cannot sync" in damage["what"]):
                yield f"{damage['seen_by']} set a sound file aside: {damage['what']}"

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

    def is_answer(self, event: Event) -> bool:
        """Whether an exit code of 1 is the cluster's answer to the question, which other checks judge."""
        asks = event["kind"] in ("wait", "cancel", "status", "report")
        if asks and (verdict_of(event) or "there is no job" in event["errors"]):
            return True
        if event["kind"] == "submit" and UNDONE in event["errors"]:
            return self.was_undone(event, event["start"])
        if event["kind"] == "submit":
            return is_merge(event) and (found_no_table(event) or self.was_undone(event, event["start"]))
        if TAKEN_DOWN in event["errors"]:
            jobs = (job for job, one in self.committed.items() if one["table"] == event.get("table"))
            # `check_histories` settles which version it opened, and so what its part holds.
            return any(self.was_overtaken(event, self.steps.keys((job,))) for job in jobs)
        return found_no_table(event) or found_no_version(event) or "has no part" in event["errors"]

    def opening(self, read: Event) -> Step:
        """A read that blames a takedown must have opened a version in which that hides something."""

        @functools.cache
        def fits(lineage: Lineage) -> bool:
            version, part = self.steps.version(lineage), option(read, "--part")
            if part is None or version.part_keys is None:
                return self.was_overtaken(read, version.keys)
            return self.was_overtaken(read, version.part(int(part)))

        return observing(read, lambda table: (opened := table.lineage(read.get("version"))) and fits(opened))

    def was_overtaken(self, read: Event, keys: list[bytes]) -> bool:
        """Whether a takedown of its table came meanwhile, and hides one of these yet to be printed."""

        def concerns(one: Event) -> bool:
            return one["table"] == read.get("table") and one["start"] < read["end"]

        added = (one for one in self.of_kind("takedown") if "removed" in one and concerns(one))
        takedowns = [named_by(one, "--prefix") for one in added if read["start"] < one["end"]]
        last = bytes.fromhex(read.get("last", ""))
        left = [key for key in select(read, keys) if key >= last]
        return without(left, takedowns) != left

    def may_lack_table(self, merge: Event) -> bool:
        """A merge may be queued behind the job that would have made its table, unless that job committed."""
        accepted = (one for one in self.committed.values() if one["code"] == 0 or verdict_of(one))
        return all(
            self.was_undone(merge, one["start"])
            for one in accepted
            if one["table"] == merge["table"] and one["end"] < merge["start"]
        )

    def was_undone(self, submit: Event, since: float) -> bool:
        """Whether its table may have been removed or rolled back between then and its end."""
        return any(
            other["table"] == submit["table"] and other["start"] < submit["end"] and since < other["end"]
            for other in self.of_kind("rm", "rollback")
        )

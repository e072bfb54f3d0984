"""Turns the commands on one table into the steps of its history."""

import functools
import math
from collections.abc import Callable, Iterator

from .answers import found_no_table, found_no_version, is_merge, number_option, show, verdict_of
from .history import Step
from .model import Version, named_by
from .record import Event
from .table import Lineage, Table, Takedown


def observing(event: Event, fits: Callable[[Table], object]) -> Step:
    return Step(event["start"], event["end"], lambda table: [table] if fits(table) else [], show(event))


def changing(event: Event, outcomes: Callable[[Table], list[Table]]) -> Step:
    """A command that failed may have had its effect, and may have it yet."""
    return Step(event["start"], event["end"] if event["code"] == 0 else math.inf, outcomes, show(event))


def lists_versions(listed: list[Event], table: Table) -> bool:
    numbers = [one["version"] for one in listed]
    return (
        len(set(numbers)) == len(numbers)
        and set(numbers) >= set(table.kept)
        and all(table.lineage(one["version"])[-1:] == (one["job"],) for one in listed)
        and [one["version"] for one in listed if one["current"]] == [table.current]
    )


def lists_takedowns(listed: list[Event], table: Table) -> bool:
    due = [(str(at), one.lifted, len(one.keys)) for at, one in enumerate(table.takedowns, 1)]
    return due == [(one["id"], one["state"] == "lifted", one["keys"]) for one in listed]


def step_of_takedown(event: Event) -> Step | None:
    def added(table: Table) -> list[Table]:
        has_next_id = event["code"] != 0 or event["id"] == len(table.takedowns) + 1
        return [table.taken_down(named_by(event, "--prefix"))] if has_next_id else []

    if event["words"][1] == "add":
        return changing(event, added)
    if event["words"][1] == "lift":
        return changing(event, lambda table: [table.lifted(int(event["words"][3]))])
    if event["code"] == 0:
        return observing(event, lambda table: lists_takedowns(event["json"]["takedowns"], table))
    return None


class Steps:
    def __init__(self, committed: dict[str, Event], about: dict[str, list[Event]], listings: list[Event]):
        self.committed = committed
        self.about = about
        self.part_keys = {one["job"]: [part["keys"] for part in one["parts"]] for one in listings}
        self.versions: dict[Lineage, Version] = {}

    def version(self, lineage: Lineage) -> Version:
        if lineage not in self.versions:
            job = lineage[-1]
            self.versions[lineage] = Version(
                self.committed[job], self.keys(lineage[:-1]), self.part_keys.get(job)
            )
        return self.versions[lineage]

    def keys(self, lineage: Lineage) -> list[bytes]:
        return self.version(lineage).keys if lineage else []

    def of(self, event: Event) -> Step | None:
        kind, number = event["kind"], event.get("version")
        if kind == "submit":
            return self.commit(event) if self.committed.get(event["job"]) is event else None
        if found_no_table(event):
            return observing(event, lambda table: not table.current)
        if found_no_version(event) and number is None:
            return observing(event, lambda table: table.current and table.replaced() not in table.kept)
        if found_no_version(event):
            return observing(event, lambda table: number not in table.kept)
        if kind == "rm":
            return changing(event, lambda table: [table.removed()] if table.current else [])
        if kind == "takedown":
            return step_of_takedown(event)
        if kind == "rollback":
            return self.rollback(event)
        if kind == "cat" and (event["code"] == 0 or event["bytes"] > 0):
            return self.read(event)
        if kind == "ls" and event["code"] == 0:
            return observing(event, lambda table: table.lineage(number)[-1:] == (event["json"]["job"],))
        if kind == "versions" and event["code"] == 0:
            return observing(event, lambda table: lists_versions(event["json"]["versions"], table))
        return None

    def read(self, event: Event) -> Step:
        @functools.cache
        def fits(lineage: Lineage, takedowns: tuple[Takedown, ...]) -> bool:
            return bool(lineage) and self.version(lineage).explains(event, takedowns)

        return observing(event, lambda table: fits(table.lineage(event.get("version")), table.in_force()))

    @staticmethod
    def rollback(event: Event) -> Step:
        def outcomes(table: Table) -> list[Table]:
            target = event["version"] or table.replaced()
            return [table.made_current(target)] if target and table.lineage(target) else []

        return changing(event, outcomes)

    def commit(self, submit: Event) -> Step:
        events = self.about[submit["job"]]
        decided = [event for event in events if verdict_of(event) == "committed"]
        report = next((e["json"] for e in decided if e["kind"] in ("submit", "report") and "json" in e), None)
        # If its client was killed, only a later status tells its version, and so its place among the others.
        statuses = (e["json"] for e in decided if e["kind"] == "status" and "json" in e)
        told: Event = report or next(statuses, None) or {}

        def outcomes(table: Table) -> Iterator[Table]:
            lineage = (*(table.lineage() if is_merge(submit) else ()), submit["job"])
            numbers = table.next_numbers() & {told["version"]} if "version" in told else table.next_numbers()
            # Where several bases are possible, the report tells which.
            if not numbers or (report and is_merge(submit) and report["keys"] != len(self.keys(lineage))):
                return
            if self.guards_allow(submit, table, lineage):
                yield from (table.committed(one, lineage, number_option(submit, "--keep")) for one in numbers)

        learnt = min(event["end"] for event in decided)
        queued = submit["end"] if submit["code"] == 0 else learnt
        label = show(submit) + (f", version {report['version']} of {report['keys']} keys" if report else "")
        return Step(submit["start"], learnt, outcomes, label, queued)

    def guards_allow(self, submit: Event, table: Table, lineage: Lineage) -> bool:
        before, after = len(self.keys(table.lineage())), len(self.keys(lineage))
        shrink = number_option(submit, "--max-shrink")
        return (
            number_option(submit, "--if-version") in (None, table.current)
            and (shrink is None or 100 * (before - after) <= shrink * before)
            and (after > 0 or before == 0 or "--allow-empty" in submit["words"])
        )

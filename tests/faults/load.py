"""Submitters and readers that share a few tables' names, and a user who rebuilds one every night."""

import math
import threading
import time
from random import Random
from typing import Any

from .answers import VERDICTS, verdict_of
from .client import INPUT_KINDS, MIRROR_MODES, Client
from .inputs import Recipe, make_keys
from .nights import CHANGES
from .other_reads import export, fetch
from .record import Event, await_true

TABLES = ("t0", "t1", "t2")
NIGHTLY = "nightly"
NIGHTLY_SHAPES = ("url", "url", "page", "cdx", "hot", "repeat", "tail")
USUAL_CHANGES = (*CHANGES, *("appended", "rewritten", "moved") * 3)
PREFIXES = ("com,host1)/1", "com,host2", "com,host3)", "A")


def draw_recipe(dice: Random, shapes: list[str], job_bytes: int) -> Recipe:
    share = dice.choice((0.0001, 0.1, 0.5, 1, 1, 1))
    return dice.choice(shapes), dice.getrandbits(48), int(job_bytes * share)


def draw_options(dice: Random, job_bytes: int) -> list[object]:
    options: list[object] = ["--mirror", dice.choice(MIRROR_MODES)]
    options += ["--part-size", job_bytes // dice.choice((1, 10, 50))]
    return [*options, *dice.choice(("", "", "", "-u", "--optimize cpu")).split()]


def draw_removals(dice: Random, recipe: Recipe) -> tuple[list[object], list[bytes]]:
    """The options, and the keys to name in a file. One of those is in no table."""
    keys = make_keys(recipe)
    options: list[object] = ["--remove-prefix", dice.choice(PREFIXES)] if dice.random() < 0.2 else []
    removed = [*dice.sample(keys, min(30, len(keys) // 2)), b"absent"] if dice.random() < 0.2 else []
    return options, [key for key in removed if len(key) < 1000]


class Load:
    def __init__(self, client: Client, seed: int, shapes: list[str], job_bytes: int) -> None:
        self.client = client
        client.undoes_removals = True  # from the start, since a merge may overtake any submit
        self.seed = seed
        self.shapes = shapes
        self.job_bytes = job_bytes
        self.over = threading.Event()

    def submitter(self, number: int) -> None:
        dice = Random(f"submitter {self.seed} {number}")
        while not self.over.is_set():
            # Now and then the nightly job loses its base.
            table, draw = NIGHTLY if dice.random() < 0.05 else dice.choice(TABLES), dice.random()
            if draw < 0.08:
                self.client.rm(table)
            elif draw < 0.16:
                self.client.rollback(table, dice.choice((None, None, dice.randrange(1, 6))))
            else:
                self.run_any_job(table, Random(dice.random()))
            self.over.wait(dice.uniform(0, 0.6))

    def run_any_job(self, table: str, dice: Random) -> None:
        recipe, kind = draw_recipe(dice, self.shapes, self.job_bytes), dice.choice(INPUT_KINDS)
        options, nodes = draw_options(dice, self.job_bytes), self.client.bed.nodes
        fields: Event = {"verb": "merge" if dice.random() < 0.2 else "submit"}
        options += ["--keep", dice.randrange(1, 4)] if dice.random() < 0.1 else []
        # The checker works out which of these may commit.
        doubt = dice.choice(("empty", "shrink", "version", "unmounted", *[""] * 16))
        if doubt == "empty":
            recipe = (*recipe[:2], 0)
            options += ["--allow-empty"] * dice.randrange(2)
        if doubt == "shrink":
            options += ["--max-shrink", 30]
        if doubt == "version":
            options += ["--if-version", max(self.client.versions(table), default=1)]
        if kind == "local" and (doubt == "unmounted" or dice.random() < 0.3):
            fields["holders"] = dice.sample(nodes, dice.randrange(1, len(nodes)))
            options += (
                [] if doubt == "unmounted" else ["--nodes", ",".join(n.name for n in fields["holders"])]
            )
        job = self.run_job(table, recipe, kind, options, dice, bool(doubt), **fields)
        if job and kind == "dataset" and dice.random() < 0.7:
            self.client.run("rm dataset", "rm", "--dataset", f"d{recipe[1]}")

    def run_job(
        self,
        table: str,
        recipe: Recipe,
        kind: str,
        options: list[object],
        dice: Random,
        doubt: bool,
        **fields: Any,
    ) -> str:
        client, manner = self.client, dice.choice(("wait", "wait", "wait", "detach", "cancel", "die"))
        changes = fields.get("changes", ())
        if (
            kind == "dataset"
            and client.load(recipe, dice.random() < 0.5, changes=changes, must_succeed=False)["code"]
        ):
            return ""
        # A load, and input that only one node has, may fail with a single machine.
        fields["must_succeed"] = client.must_succeed and kind in ("shared", "dataset") and not doubt
        options = options + (["--detach"] if manner in ("detach", "cancel") else [])
        if manner == "die":
            options += ["--request-id", f"r{dice.getrandbits(48)}"]
            dead = client.submit(
                table, recipe, kind, *options, kill_after_s=dice.uniform(0.01, 0.6), **fields
            )
            # Only asking again tells of a job whose client never heard its id. An upload has its id first.
            if kind == "upload" or (dead["job"] and dice.random() < 0.5):
                return str(dead["job"] or "")
            fields["start"] = dead["start"]
        job: str = client.submit(table, recipe, kind, *options, **fields)["job"] or ""
        if job and manner == "cancel":
            time.sleep(dice.uniform(0, 0.6))
            client.job("cancel", job)
        if job and manner == "detach":
            client.job("status", job)
            client.job("wait", job)
        return job

    def nightly(self) -> None:
        dice = Random(f"nightly {self.seed}")
        recipe = (dice.choice(NIGHTLY_SHAPES), dice.getrandbits(48), 2 * self.job_bytes)
        kind, options = dice.choice(INPUT_KINDS), draw_options(dice, self.job_bytes)
        changes: tuple[str, ...] = ()
        while not self.over.is_set():
            night, draw = Random(dice.random()), dice.random()
            options = draw_options(night, self.job_bytes) if night.random() < 0.2 else options
            extra, removed = draw_removals(night, recipe)
            extra += night.choices(("", "--skip-cdx-header", "--from-scratch"), (14, 5, 1))[0].split()
            if draw < 0.1:
                self.client.rollback(NIGHTLY)
            elif draw < 0.3:
                extra = [word for word in extra if word != "--from-scratch"]
                more = (recipe[0], night.getrandbits(48), recipe[2] // 50)
                self.run_job(
                    NIGHTLY, more, kind, options + extra, night, False, verb="merge", removed=removed
                )
            else:
                fields: Event = {"changes": changes, "removed": removed}
                self.await_verdict(
                    self.run_job(NIGHTLY, recipe, kind, options + extra, night, False, **fields)
                )
                changes += (dice.choice(USUAL_CHANGES),)

    def await_verdict(self, job: str) -> None:
        """A night's files must stay as they are until then."""

        def ended() -> bool:
            status = self.client.job("status", job)
            if status.get("json", {}).get("state") == "loading":
                self.client.job("cancel", job)
            return (
                verdict_of(status) in VERDICTS or "there is no job" in status["errors"] or self.over.is_set()
            )

        if job:
            await_true(ended, f"job {job} to end", limit_s=math.inf)

    def reader(self, number: int) -> None:
        dice = Random(f"reader {self.seed} {number}")
        while not self.over.wait(dice.uniform(0, 0.5)):
            table, low = dice.choice((*TABLES, NIGHTLY)), dice.choice(("A", "b", "com,host1", "com,host3)/2"))
            bounds = ["--from", low, "--to", dice.choice(("com,host4", "z"))]
            part = ["--part", str(dice.randrange(4))]
            selections: list[list[str]] = [[], [], ["--prefix", low], bounds, part]
            selection, version = dice.choice(selections), None
            if dice.random() < 0.3:
                version = Random(dice.random()).choice([1, *self.client.versions(table)])
            way, node = dice.random(), dice.choice(self.client.bed.nodes)
            if selection is part:
                self.client.ls(table, version)
            if way < 0.1:
                export(self.client, table, version)
            elif way < 0.3 and selection is not part:
                fetch(self.client, node, table, version, selection)
            else:
                self.client.cat(table, *selection, version=version)

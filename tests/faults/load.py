"""Submitters and readers that share a few tables' names."""

import threading
import time
from random import Random

from .client import INPUT_KINDS, MIRROR_MODES, Client
from .inputs import Recipe
from .record import Event

TABLES = ("t0", "t1", "t2")


def draw_recipe(dice: Random, shapes: list[str], job_bytes: int) -> Recipe:
    share = dice.choice((0.0001, 0.1, 0.5, 1, 1, 1))
    return dice.choice(shapes), dice.getrandbits(48), int(job_bytes * share)


def draw_options(dice: Random, job_bytes: int) -> list[object]:
    options: list[object] = ["--mirror", dice.choice(MIRROR_MODES)]
    options += ["--part-size", job_bytes // dice.choice((1, 10, 50))]
    return [*options, *dice.choice(("", "", "", "-u", "--optimize cpu")).split()]


class Load:
    def __init__(self, client: Client, seed: int, shapes: list[str], job_bytes: int) -> None:
        self.client = client
        self.seed = seed
        self.shapes = shapes
        self.job_bytes = job_bytes
        self.over = threading.Event()

    def submitter(self, number: int) -> None:
        dice = Random(f"submitter {self.seed} {number}")
        while not self.over.is_set():
            table = dice.choice(TABLES)
            if dice.random() < 0.08:
                self.client.rm(table)
            else:
                self.run_job(table, Random(dice.random()))
            self.over.wait(dice.uniform(0, 0.6))

    def run_job(self, table: str, dice: Random) -> None:
        recipe, kind = draw_recipe(dice, self.shapes, self.job_bytes), dice.choice(INPUT_KINDS)
        options = draw_options(dice, self.job_bytes)
        manner = dice.choice(("wait", "wait", "wait", "detach", "cancel", "die"))
        # A load, and input that only one node has, may fail with a single machine.
        fields: Event = {"must_succeed": self.client.must_succeed and kind in ("shared", "dataset")}
        if kind == "dataset" and self.client.load(recipe, dice.random() < 0.5, must_succeed=False)["code"]:
            return
        if manner == "die":
            fields["kill_after_s"] = dice.uniform(0.05, 0.6)
        options += ["--detach"] if manner in ("detach", "cancel") else []
        job = self.client.submit(table, recipe, kind, *options, **fields)["job"]
        if job and manner == "cancel":
            time.sleep(dice.uniform(0, 0.6))
            self.client.job("cancel", job)
        if job and manner == "detach":
            self.client.job("status", job)
            self.client.job("wait", job)
        if kind == "dataset" and dice.random() < 0.7:
            self.client.run("rm dataset", "rm", "--dataset", f"d{recipe[1]}")

    def reader(self, number: int) -> None:
        dice = Random(f"reader {self.seed} {number}")
        while not self.over.wait(dice.uniform(0, 0.5)):
            table, low = dice.choice(TABLES), dice.choice(("A", "b", "com,host1", "com,host3)/2"))
            bounds = ["--from", low, "--to", dice.choice(("com,host4", "z"))]
            part = ["--part", str(dice.randrange(4))]
            selections: list[list[str]] = [[], [], ["--prefix", low], bounds, part]
            selection = dice.choice(selections)
            if selection is part:
                self.client.ls(table)
            self.client.cat(table, *selection)

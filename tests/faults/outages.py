"""Whole machines fail in turn, each for as long as the cluster needs to do without it.

The nemesis's faults heal within seconds, often before a large cluster has noticed, and its jobs have a range
or two there. These jobs grow with the cluster, so that each has some dozens.
"""

import shutil
from collections.abc import Iterator
from pathlib import Path
from random import Random

from .client import Client
from .faults import (
    Fault,
    cut_off,
    empty_disk,
    kill_machine,
    pause_machine,
    power_loss,
    power_loss_everywhere,
    strike,
)
from .load import Load
from .record import await_true
from .scenarios import expect, expect_table
from .seeded import await_intact, await_repair, run_under_load
from .testbed import Node, Testbed

FAULTS: tuple[Fault, ...] = (kill_machine, pause_machine, cut_off, power_loss, empty_disk)
NODE_BYTES = 1 << 20
MIRROR_OF = {"spread": "never", "mirrored": "after-commit"}


class Outages:
    """Every other fault hits the leader's machine, so an odd and an even seed try each fault both ways."""

    def __init__(self, bed: Testbed, client: Client, seed: int) -> None:
        self.bed = bed
        self.client = client
        self.seed = seed
        self.dice = Random(f"outages {seed}")
        self.jobs: dict[str, str] = {}
        self.inputs: dict[str, Path] = {}
        self.turns = self.take_turns()

    def take_turns(self) -> Iterator[tuple[str, str]]:
        """The table to replace, and the one that stands meanwhile."""
        first, second = self.dice.sample(list(MIRROR_OF), 2)
        while True:
            yield first, second
            first, second = second, first

    def run(self) -> None:
        self.black_out_in_mid_job()
        # From here on only one machine is at fault at a time.
        self.client.must_succeed = True
        for fault in self.dice.sample(FAULTS, len(FAULTS)):
            self.do_without(fault, at_leader=(FAULTS.index(fault) + self.seed) % 2 == 0)

    def start(self, table: str, kind: str) -> tuple[str, str]:
        recipe = ("padded", self.dice.getrandbits(48), NODE_BYTES * len(self.bed.nodes))
        self.inputs[table] = self.client.folder_of(recipe)
        options = ["--mirror", MIRROR_OF[table], "--part-size", recipe[2] // 200, "--detach"]
        return table, self.client.submit(table, recipe, kind, *options)["job"]

    def await_exchange(self, job: str) -> None:
        """Until it has a finished range. The disks tell at once, unlike `job status`."""

        def begun() -> bool:
            return any(any((node.disk.folder / "data" / job).glob("segment*")) for node in self.bed.nodes)

        await_true(begun, f"a range of job {job}", 0.05)

    def finish(self, table: str, job: str) -> None:
        expect(self.client.job("wait", job)["code"] == 0, f"job {job} did not commit")
        self.jobs[table] = job
        shutil.rmtree(self.inputs[table])
        expect(self.client.job("report", job)["code"] == 0, f"job {job} has no report")

    def holder(self, table: str) -> Node:
        """A node with some of the table, on another machine than the leader's."""
        names = {name for part in self.client.ls(table)["json"]["parts"] for name in part["nodes"]}
        spared = self.bed.leader().machine
        nodes = [node for node in self.bed.nodes if node.name in names and node.machine != spared]
        return Random(self.dice.random()).choice(nodes)

    def black_out_in_mid_job(self) -> None:
        pending = self.start(next(self.turns)[0], "local")
        self.await_exchange(pending[1])
        with strike(self.bed, power_loss_everywhere, self.bed.leader(), Random(self.dice.random())):
            self.bed.start(self.bed.nodes)
        self.client.await_everyone()
        self.finish(*pending)
        await_repair(self.bed, self.client)

    def do_without(self, fault: Fault, at_leader: bool) -> None:
        replaced, standing = next(self.turns)
        holder = self.holder(standing)
        pending = self.start(replaced, "shared")
        self.await_exchange(pending[1])
        with strike(self.bed, fault, self.bed.leader() if at_leader else holder, Random(self.dice.random())):
            expect_table(self.client, standing, self.jobs[standing])
            self.finish(*pending)
            self.client.await_two_copies()
            await_intact(self.client, replaced)
        self.client.await_everyone()
        await_repair(self.bed, self.client)


def run_outages(bed: Testbed, client: Client, seed: int, shapes: list[str], job_bytes: int) -> None:
    client.must_succeed = False
    run_under_load(Load(client, seed, shapes, job_bytes), Outages(bed, client, seed).run, MIRROR_OF)

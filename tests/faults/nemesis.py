"""Chooses which faults strike, where and when."""

import contextlib
import time
from collections.abc import Iterator
from random import Random

from .faults import DESTRUCTIVE, HOLD_UPS, PASSING, WIDE, back_up, cut_pair, drain_node, lose_input, strike
from .testbed import Node, Testbed

# What some node writes or syncs at each moment of a job. The commit is the one write with a manifest.
COMMIT = "manifest/"
MOMENTS = (COMMIT, COMMIT, COMMIT, "plan/", "/run-", ".upload", "")


@contextlib.contextmanager
def caught_at(bed: Testbed, bait: str, patience_s: float) -> Iterator[bool]:
    """Waits until a node is about to write or sync `bait`, and holds that back until the context ends."""
    nodes = bed.keepers if bait.endswith("/") else bed.nodes[:16]
    for node in nodes:
        node.disk.order("trap", bait)
    deadline = time.monotonic() + patience_s
    while not (sprung := any(node.disk.sprung() for node in nodes)) and time.monotonic() < deadline:
        time.sleep(0.003)
    bed.record.add("moment", bait=bait, caught=sprung)
    yield sprung
    for node in nodes:
        node.disk.revoke("trap")


class Nemesis:
    """Only the victim ever loses data. If `lone`, no other machine is touched at all.

    If `gentle`, no process is ever killed.
    """

    def __init__(self, bed: Testbed, seed: int, lone: bool, gentle: bool) -> None:
        self.bed = bed
        self.dice = Random(f"faults {seed}")
        self.lone = lone
        self.faults = [*HOLD_UPS] if gentle else [*PASSING, *DESTRUCTIVE, lose_input, lose_input, drain_node]
        if gentle:
            bed.record.add("only_hold_ups")
        if not lone:
            self.faults += [cut_pair] if gentle else WIDE
        self.victim = self.dice.choice((bed.leader().machine, self.dice.choice(bed.machines)))
        # Failures take longer to notice in a large cluster.
        self.stretch = max(1, len(bed.nodes) / 400)

    def run(self, rounds: int) -> None:
        time.sleep(0.5)
        back_up(self.bed, self.victim)
        for _ in range(rounds):
            self.play_round()
            self.bed.start(self.bed.nodes)
            time.sleep(self.dice.uniform(0, 1.5) * self.stretch)

    def play_round(self) -> None:
        """One or two faults, which last for a blink, or for longer than a lease."""
        struck: set[int] = set()
        with contextlib.ExitStack() as active:
            for _ in range(1 if self.lone else self.dice.choice((1, 1, 2))):
                fault = self.dice.choice(self.faults)
                bait = self.dice.choice(MOMENTS)
                # Whatever depends on timing draws from dice of its own, so a seed fixes the list of faults.
                dice = Random(self.dice.random())
                node = self.aim(dice, self.lone or fault in DESTRUCTIVE)
                if node.machine in struck:
                    continue
                with caught_at(self.bed, bait, (2 if bait and not struck else 0.3) * self.stretch):
                    active.enter_context(strike(self.bed, fault, node, dice))
                struck.update(self.bed.machines if fault in WIDE else [node.machine])
            time.sleep(self.dice.choice((0.1, 0.5, 1.5, 3, 6)) * self.stretch)

    def aim(self, dice: Random, at_victim: bool) -> Node:
        nodes = self.bed.on(self.victim) if at_victim else self.bed.nodes
        leader, anyone = self.bed.leader(), dice.choice(nodes)
        return leader if dice.random() < 0.5 and leader in nodes else anyone

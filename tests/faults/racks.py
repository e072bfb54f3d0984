"""A whole rack fails under load. Every job has `--mirror before-commit`, so each version must outlive it."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import Any

from .client import Client
from .faults import cut_power, isolation, recorded
from .inputs import USUAL_SHAPES, Recipe
from .load import NIGHTLY, TABLES, Load
from .nemesis import COMMIT, caught_at
from .record import PROGRESS_LIMIT_S, Event, await_true
from .scenarios import Scenario, expect
from .seeded import await_keepers, await_repair, learn_verdicts
from .testbed import Testbed

RACKS = 3
SIZE = 2 << 20
OUTAGE_S = 20


class CarefulClient(Client):
    def submit(self, table: str, recipe: Recipe, kind: str, *options: object, **fields: Any) -> Event:
        words = list(options)
        if "--mirror" in words:
            del words[(at := words.index("--mirror")) : at + 2]
        return super().submit(table, recipe, kind, *words, "--mirror", "before-commit", **fields)


def rack_of(bed: Testbed, machine: int) -> list[int]:
    return [other for other in bed.machines if other % RACKS == machine % RACKS]


def read_everything(bed: Testbed) -> None:
    reader = Client(bed)
    await_true(lambda: reader.poll("ls"), "the other racks to serve")
    for table in (*TABLES, NIGHTLY, "first", "last"):
        reader.cat(table)
    for table in ("first", "last"):
        for version in reader.versions(table):
            reader.cat(table, version=version)


def await_rack_safety(client: Client) -> None:
    def safe() -> bool:
        listing = client.poll("ls")
        return bool(listing) and all(one["rack_safe"] for one in listing["tables"] + listing["datasets"])

    await_true(safe, "every table to be rack-safe")


def rack_is_lost(seed: int) -> Scenario:
    """One is destroyed in mid-commit and returns empty. Later, in a blackout, another goes for good."""

    def play(bed: Testbed, _: Client) -> None:
        client, dice = CarefulClient(bed), Random(seed)
        await_keepers(bed, client)
        for changes in ((), ("rewritten",)):
            client.submit("first", ("url", seed, 4 * SIZE), "local", changes=changes)
        client.must_succeed = False
        load = Load(client, seed, list(USUAL_SHAPES), SIZE)
        rack = rack_of(bed, bed.leader().machine + seed % 2)
        with ThreadPoolExecutor(6) as pool:
            users = [pool.submit(load.submitter, number) for number in range(3)]
            users += [pool.submit(load.reader, number) for number in range(2)] + [pool.submit(load.nightly)]
            try:
                load.over.wait(dice.uniform(4, 8))
                with contextlib.ExitStack() as outage:
                    with caught_at(bed, COMMIT, PROGRESS_LIMIT_S) as caught:
                        expect(caught, "no job came to commit")
                        outage.enter_context(recorded(bed, "destroy_rack", rack))
                        outage.enter_context(bed.network.filtering(*isolation(rack)))
                        cut_power(bed, bed.on(*rack), dice)
                        bed.empty_disks(bed.on(*rack))
                    read_everything(bed)
                    load.over.wait(OUTAGE_S)
                client.await_everyone()
                load.over.wait(5)
            finally:
                load.over.set()
                bed.start(bed.nodes)
            for user in users:
                user.result()
        client.must_succeed = True
        learn_verdicts(client)
        await_repair(bed, client)
        await_rack_safety(client)
        for changes in ((), ("appended",))[: 1 + seed // 2 % 2]:
            client.submit("last", ("cdx", seed + 1000, 2 * SIZE), "local", changes=changes)
        rack = rack_of(bed, dice.choice(bed.machines))
        cut_power(bed, bed.nodes, dice)
        shutil.rmtree(bed.inputs)
        for machine in rack:
            bed.destroy(machine)
        bed.start(node for node in bed.nodes if node.machine not in rack)
        read_everything(bed)

    return play


CASES = {f"rack_lost_{seed}": rack_is_lost(seed) for seed in range(7300, 7308)}
CLUSTERS = {name: ((6, 6), (9, 9), (12, 6))[turn % 3] for turn, name in enumerate(CASES)}

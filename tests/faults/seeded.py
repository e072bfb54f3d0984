"""One seeded run: load under faults, then healing, then the worst moment that the promises cover."""

import re
import shutil
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .answers import found_no_version
from .client import INPUT_KINDS, Client, name_of
from .faults import cut_power
from .load import NIGHTLY, TABLES, Load, draw_options, draw_recipe
from .nemesis import Nemesis
from .record import Stalled, await_true
from .testbed import Testbed

SUBMITTERS = 3
READERS = 2
HOSTILE_SHAPES = ["tail"] * 6 + ["stub"] * 2


def run_seed(bed: Testbed, client: Client, seed: int, rounds: int, shapes: list[str], job_bytes: int) -> None:
    # With faults on one machine alone, reads and jobs must succeed throughout.
    lone = client.must_succeed = seed % 3 == 0
    # With no process killed, every job is held to the byte bound. Long tails try it hardest.
    gentle = seed % 4 == 0
    load = Load(client, seed, shapes + HOSTILE_SHAPES if gentle else shapes, job_bytes * (2 if gentle else 1))
    run_under_load(load, lambda: Nemesis(bed, seed, lone, gentle).run(rounds))


def run_under_load(load: Load, make_trouble: Callable[[], None], more_tables: Iterable[str] = ()) -> None:
    client, bed, dice = load.client, load.client.bed, Random(f"ending {load.seed}")
    with ThreadPoolExecutor(SUBMITTERS + READERS + 1) as pool:
        users = [pool.submit(load.submitter, number) for number in range(SUBMITTERS)]
        users += [pool.submit(load.reader, number) for number in range(READERS)]
        users += [pool.submit(load.nightly)]
        try:
            make_trouble()
        finally:
            load.over.set()
        client.await_everyone()
        for user in users:
            user.result()
    client.must_succeed = True
    learn_verdicts(client)
    await_repair(bed, client)
    lost = commit_and_lose_all(bed, client, dice, load.shapes, load.job_bytes)
    for table in (*TABLES, NIGHTLY, "last", *more_tables):
        client.ls(table)
        client.cat(table)
        for version in client.versions(table):
            client.cat(table, version=version)
    for job in jobs_of(client):
        client.job("report", job)
    # Readers' pins take half a minute to lapse, so only some runs wait for this.
    if load.seed % 10 == 9:
        bed.start(bed.on(lost))
        await_nothing_left(bed, client)


def jobs_of(client: Client) -> list[str]:
    return [event["job"] for event in client.bed.record.events if event["kind"] == "submit" and event["job"]]


def learn_verdicts(client: Client) -> None:
    for job in jobs_of(client):
        if client.job("status", job).get("json", {}).get("state") == "loading":
            client.job("cancel", job)
        client.job("wait", job)


def await_repair(bed: Testbed, client: Client) -> None:
    """Until it is within the promises to lose another machine."""
    for table in client.await_two_copies()["tables"]:
        for version in client.versions(table["name"]):
            await_intact(client, name_of(table["name"], version))
    await_keepers(bed, client)
    client.await_two_copies()


def await_intact(client: Client, table: str) -> None:
    def intact() -> bool:
        done = client.run("verify", "verify", table, must_succeed=False)
        # A version that was kept only until its successor was mirrored may go meanwhile.
        return found_no_version(done) or done["code"] == 0 and "not all of its copies" not in done["errors"]

    await_true(intact, f"table {table} to pass verification")


def await_keepers(bed: Testbed, client: Client) -> None:
    """Until each is called caught up, and really has a new table's name in its file."""

    def all_checked() -> bool:
        nodes = client.poll("cluster", "status").get("nodes", ())
        return bool(nodes) and all(n["caught_up"] for n in nodes if n["keeper"] and n["state"] == "up")

    await_true(all_checked, "the leader to check the keepers")
    # A drain may have passed a keeper's duty to another machine, but none may have been dropped.
    count = len(bed.keepers)
    bed.follow_cluster_file()
    if len(bed.keepers) < count:
        raise Stalled(f"{len(bed.keepers)} keepers are left of {count}")
    name = f"probe-{len(bed.record.events)}"
    client.submit(name, ("url", len(bed.record.events), 1000), "shared")
    for keeper in (node for node in bed.keepers if node.process):
        path = keeper.disk.folder / "catalog" / "records"

        def caught_up() -> bool:
            return path.exists() and name.encode() in path.read_bytes()  # noqa: B023

        await_true(caught_up, f"keeper {keeper.name} to catch up")


def commit_and_lose_all(bed: Testbed, client: Client, dice: Random, shapes: list[str], job_bytes: int) -> int:
    """As soon as a job commits: no power, no inputs, and one machine gone. Returns that machine."""
    recipe, kind = (*draw_recipe(dice, shapes, job_bytes)[:2], job_bytes), dice.choice(INPUT_KINDS)
    if kind == "dataset":
        client.load(recipe)
    client.submit("last", recipe, kind, *draw_options(dice, job_bytes))
    if dice.random() < 0.5:
        changes = (dice.choice(("appended", "rewritten", "moved")),)
        if kind == "dataset":
            client.load(recipe, changes=changes)
        client.submit("last", recipe, kind, *draw_options(dice, job_bytes), changes=changes)
    lost = dice.choice(bed.machines)
    lose_power_and_machine(bed, client, lost, dice)
    return lost


def lose_power_and_machine(bed: Testbed, client: Client, lost: int, dice: Random, *gone: int) -> None:
    """Machines that are `gone` stay down as well."""
    cut_power(bed, bed.nodes, dice)
    shutil.rmtree(bed.inputs)
    bed.inputs.mkdir()
    bed.destroy(lost)
    bed.start(node for node in bed.nodes if node.machine != lost and node.machine not in gone)
    if len(bed.machines) == 3 + len(gone):
        give_up_on(bed, client, lost)
    await_true(lambda: client.poll("ls"), "the other machines to serve")


def give_up_on(bed: Testbed, client: Client, lost: int) -> None:
    """Two machines of three or four cannot tell whether the rest knew more, so they may wait to be told."""
    waited = client.run("poll", "ls", "--json", must_succeed=False)
    if waited["code"] == 0:
        return
    if not (advice := re.search(r"`prefixsort (cluster recover --without \S+)`", waited["errors"])):
        raise Stalled(f"machine {lost} is gone, and the error names no way out: {waited['errors']}")
    client.run("recover", *advice[1].split(), "--accept-loss")


def await_nothing_left(bed: Testbed, client: Client) -> None:
    client.await_everyone()
    listing = client.poll("ls")
    for table in listing["tables"]:
        client.rm(table["name"])
    for dataset in listing["datasets"]:
        client.run("rm dataset", "rm", "--dataset", dataset["name"])
    await_true(lambda: not any(node.disk.files() for node in bed.nodes), "every file to be cleared away", 1)

"""A table's versions: guards, the order of commits, reads of a kept version, and a machine from the past."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import INPUT_KINDS, Client
from .degraded import no_rebuilds
from .faults import RESTORING, Fault, back_up, kill_node, pause_machine, restart_all, strike
from .network import LINK_MBIT
from .record import await_true
from .scenarios import FIRST, SECOND, Scenario, await_no_files, expect, expect_table, held
from .seeded import await_keepers, await_repair, lose_power_and_machine
from .testbed import Testbed

SMALL = ("url", 21, 100_000)
EMPTY = ("url", 22, 0)


def guards_hold(bed: Testbed, client: Client) -> None:
    good = client.submit("t", FIRST, "shared")["job"]
    client.load(EMPTY)
    attempts = [(EMPTY, kind, "") for kind in INPUT_KINDS]
    attempts += [(SMALL, "shared", "--max-shrink 50"), (SECOND, "local", "--if-version 2")]
    attempts += [(FIRST, "shared", "--remove-prefix com,")]
    for recipe, kind, words in attempts:
        refused = client.submit("t", recipe, kind, *words.split(), must_succeed=False)
        named = (
            words.split()[0]
            if words.startswith("--max")
            else "version"
            if "version" in words
            else "--allow-empty"
        )
        expect(refused["code"] == 1 and named in refused["errors"], f"unclear: {refused['errors']}")
        expect_table(client, "t", good)
    expect_table(client, "t", client.submit("t", EMPTY, "upload", "--allow-empty", "--if-version", 1)["job"])
    client.rollback("t")
    expect_table(client, "t", good)


def one_of_two_rivals_commits(bed: Testbed, client: Client) -> None:
    client.submit("t", SMALL, "shared")
    with ThreadPoolExecutor() as pool:
        rivals = [
            pool.submit(client.submit, "t", recipe, "shared", "--if-version", 1, must_succeed=False)
            for recipe in (FIRST, SECOND)
        ]
    expect(sorted(rival.result()["code"] for rival in rivals) == [0, 1], "both or neither replaced version 1")
    client.cat("t")


def in_order(fault: Fault | None) -> Scenario:
    """A large job, then small ones that would overtake it."""

    def play(bed: Testbed, client: Client) -> None:
        for machine in bed.machines:
            bed.network.cap(machine, 8)
        recipes = [("tail", 23, 12 << 20), SMALL, ("url", 24, 1000), ("twin", 25, 50_000)]
        jobs = [client.submit("t", recipe, "shared", "--keep", 4, "--detach")["job"] for recipe in recipes]
        if fault:
            with strike(bed, fault, bed.leader(), Random(0)):
                time.sleep(6)
            client.await_everyone()
        for job in reversed(jobs):
            expect(client.job("wait", job)["code"] == 0, f"job {job} did not commit")
            client.job("report", job)
            expect_table(client, "t", jobs[-1])
        for version in client.versions("t"):
            client.cat("t", version=version)

    return play


def read_part_by_part(bed: Testbed, client: Client) -> None:
    """One version's parts add up to it, across a replacement, a rollback and a restart."""
    client.submit("t", FIRST, "local", "--part-size", FIRST[2] // 8)
    parts = len(client.ls("t", 1)["json"]["parts"])

    def restart() -> None:
        with strike(bed, restart_all, bed.leader(), Random(0)):
            client.await_everyone()

    events = [lambda: client.submit("t", SECOND, "shared"), restart, lambda: client.rollback("t")]
    events += [lambda: client.rollback("t", 2)]
    for part, event in itertools.zip_longest(range(parts), events):
        expect(client.cat("t", "--part", part, version=1)["code"] == 0, f"part {part} of version 1 is gone")
        if event:
            event()
    client.job("wait", client.submit("t", SMALL, "shared")["job"], "--mirrored")
    await_true(lambda: client.versions("t") == [2, 3], "the oldest version to go")
    expect(client.cat("t", version=1)["code"] == 1, "a version that is not kept was read")
    client.rm("t")
    await_no_files(bed)


def two_machines_lost_while_spread(keep: int) -> Scenario:
    """They are a pair that the mirrored version survives, and its spread successor does not."""

    def play(bed: Testbed, client: Client) -> None:
        client.submit("t", FIRST, "local", "--mirror", "before-commit", "--keep", keep)
        partners = [set(part["machines"]) for part in client.ls("t")["json"]["parts"]]
        pairs = itertools.combinations(bed.machines[3:], 2)
        lost = next(pair for pair in pairs if {f"m{machine}" for machine in pair} not in partners)
        for machine in bed.machines:
            bed.network.cap(machine, 4)
        client.submit("t", ("tail", 26, 16 << 20), "local", "--from-scratch")
        with no_rebuilds(bed):
            # Nothing must happen, so there is nothing to wait for. 0.3.0 deleted the old version after 3 s.
            time.sleep(8)
            expect(not client.ls("t")["json"]["mirrored"], "the new version was mirrored too soon")
            for machine in lost:
                bed.destroy(machine)
        for machine in bed.machines:
            bed.network.cap(machine, LINK_MBIT)
        await_true(lambda: client.poll("ls"), "a leader")
        client.cat("t", must_succeed=False, kill_after_s=3)
        expect(client.cat("t", version=1)["code"] == 0, "the mirrored version is gone")
        expect(client.rollback("t")["code"] == 0, "there is no way back")
        expect(client.cat("t")["code"] == 0, "the mirrored version cannot be read")

    return play


def rollback_loses_its_leader(fault: Fault) -> Scenario:
    """The client asks again, and the table must not go back twice."""

    def play(bed: Testbed, client: Client) -> None:
        jobs = [client.submit("t", ("url", n, 100_000), "shared", "--keep", 3)["job"] for n in (31, 32, 33)]
        client.job("wait", jobs[-1], "--mirrored")
        await_keepers(bed, client)
        with contextlib.ExitStack() as away, ThreadPoolExecutor(1) as pool:
            with held(bed.keepers, "table/"):
                pending = pool.submit(client.rollback, "t")
                await_true(lambda: any(node.disk.sprung() for node in bed.keepers), "the rollback", 0.01)
                away.enter_context(strike(bed, fault, bed.leader(), Random(0)))
            pending.result()
        client.await_everyone()
        expect_table(client, "t", jobs[1])
        await_repair(bed, client)
        lose_power_and_machine(bed, client, 1, Random(0))
        expect_table(client, "t", jobs[1])
        for version in client.versions("t"):
            client.cat("t", version=version)

    return play


def a_request_is_carried_out_once(bed: Testbed, client: Client) -> None:
    for kind in ("shared", "upload"):
        first = client.submit(kind, FIRST, kind, "--request-id", kind)["job"]
        newer = client.submit(kind, SECOND, "shared")["job"]
        with strike(bed, restart_all, bed.leader(), Random(0)):
            client.await_everyone()
        expect(client.submit(kind, FIRST, kind, "--request-id", kind)["job"] == first, "it made another job")
        expect_table(client, kind, newer)


def machine_goes_back_in_time(restore: Fault, all_stop: bool) -> Scenario:
    """Machines 0 and 1 alone know of two commits. Then 0 has forgotten them, 1 is down, and 2 is back."""

    def play(bed: Testbed, client: Client) -> None:
        client.submit("t", FIRST, "shared", "--mirror", "before-commit")
        await_keepers(bed, client)
        back_up(bed, 0)
        bed.kill(bed.on(2))
        jobs = {table: client.submit(table, SECOND, "shared")["job"] for table in ("t", "new")}
        client.job("wait", jobs["t"], "--mirrored")
        bed.kill(bed.nodes if all_stop else bed.on(0, 1))
        with strike(bed, restore, bed.nodes[0], Random(0)):
            bed.start(bed.on(0, 2, 3))
        # These may wait, but a stale answer is a finding.
        for table in jobs:
            client.cat(table, must_succeed=False, kill_after_s=8)
        client.await_everyone()
        for table, job in jobs.items():
            expect_table(client, table, job)
        expect_table(client, "u", client.submit("u", FIRST, "shared")["job"])

    return play


CASES: dict[str, Scenario] = {
    f"versions_{play.__name__}": play
    for play in (guards_hold, one_of_two_rivals_commits, read_part_by_part, a_request_is_carried_out_once)
}
CASES["versions_in_order"] = in_order(None)
CASES |= {f"versions_in_order_{f.__name__}": in_order(f) for f in (pause_machine, restart_all)}
CASES |= {f"versions_rollback_{f.__name__}": rollback_loses_its_leader(f) for f in (kill_node, pause_machine)}
CASES |= {f"versions_two_machines_lost_keep_{keep}": two_machines_lost_while_spread(keep) for keep in (1, 2)}
CASES |= {
    f"catalogue_{restore.__name__}_{'all' if all_stop else 'two'}_stop": machine_goes_back_in_time(
        restore, all_stop
    )
    for restore in RESTORING
    for all_stop in (True, False)
}
CLUSTERS = {name: (8, 8) for name in CASES if "two_machines" in name}

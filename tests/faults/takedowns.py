"""A takedown is as durable as a commit, and so is its lifting."""

from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import Any

from .client import Client
from .faults import RESTORING, Fault, back_up, kill_node, pause_machine, strike
from .scenarios import FIRST, Scenario, expect
from .seeded import await_keepers, lose_power_and_machine
from .testbed import Testbed

HIDDEN, LIFTED = "com,host1", "com,host2"


def take_down(client: Client, prefix: str) -> None:
    expect(client.take_down("t", [prefix])["code"] == 0, "no takedown")


def hide_and_lift(client: Client) -> None:
    expect(client.cat("t", "--prefix", HIDDEN)["bytes"] > 0, "there is nothing to hide")
    take_down(client, LIFTED)
    take_down(client, HIDDEN)
    client.takedown("lift", "t", 1)


def expect_hidden(client: Client, **fields: Any) -> None:
    read = client.cat("t", "--prefix", HIDDEN, **fields)
    expect(read["bytes"] == 0, "keys that were taken down were read")
    client.cat("t", "--prefix", LIFTED, **fields)


def blackout(bed: Testbed, client: Client) -> None:
    client.submit("t", FIRST, "shared")
    leader = bed.leader()
    hide_and_lift(client)
    lose_power_and_machine(bed, client, leader.machine, Random(0))
    expect_hidden(client)


def machine_goes_back_in_time(restore: Fault) -> Scenario:
    """Machines 0 and 1 alone know of them. Then 0 has forgotten them, 1 is down, and 2 is back."""

    def play(bed: Testbed, client: Client) -> None:
        client.submit("t", FIRST, "shared", "--mirror", "before-commit")
        await_keepers(bed, client)
        back_up(bed, 0)
        bed.kill(bed.on(2))
        hide_and_lift(client)
        bed.kill(bed.nodes)
        with strike(bed, restore, bed.nodes[0], Random(0)):
            bed.start(bed.on(0, 2, 3))
        expect_hidden(client, must_succeed=False, kill_after_s=8)
        client.await_everyone()
        expect_hidden(client)

    return play


def loses_its_leader(fault: Fault) -> Scenario:
    """Each of many requests is carried out once, whichever of them the fault meets."""

    def play(bed: Testbed, client: Client) -> None:
        client.submit("t", FIRST, "shared", "--mirror", "before-commit")
        prefixes, leader = [f"{HIDDEN}{'0' * length}" for length in range(60)], bed.leader()
        with ThreadPoolExecutor(4) as pool:
            added = pool.map(lambda prefix: take_down(client, prefix), prefixes)
            next(added)
            with strike(bed, fault, leader, Random(0)):
                list(added)
        client.await_everyone()
        listed = client.poll("takedown", "list", "t")["takedowns"]
        expect(sorted(one["prefixes"][0] for one in listed) == prefixes, "one was lost or doubled")
        expect_hidden(client)

    return play


CASES: dict[str, Scenario] = {"takedown_blackout": blackout}
CASES |= {f"takedown_{restore.__name__}": machine_goes_back_in_time(restore) for restore in RESTORING}
CASES |= {f"takedown_leader_{f.__name__}": loses_its_leader(f) for f in (kill_node, pause_machine)}

"""Nodes that are sound but late: behind deep queues, which leases must cross too, or starved of CPU."""

import time
from random import Random

from .client import Client
from .counted import lost_any
from .faults import LATENESS, Fault, clog_link, strike
from .network import LINK_MBIT
from .scenarios import Scenario, await_sent, expect, expect_table, follower
from .testbed import Testbed


def deep_queues(kind: str, read_mbit: int = 1) -> Scenario:
    """Links so thin that the queue in front of each holds half a minute of data."""

    def play(bed: Testbed, client: Client) -> None:
        for machine in bed.machines:
            bed.network.cap(machine, 1)
        submitted = client.submit("t", ("url", 7, len(bed.machines) * (6 << 20)), kind)
        expect(submitted["code"] == 0, f"the job did not commit: {submitted['errors']}")
        expect(client.job("wait", submitted["job"], "--mirrored")["code"] == 0, "the table was not mirrored")
        for machine in bed.machines:
            bed.network.cap(machine, read_mbit)
        expect_table(client, "t", submitted["job"])
        expect(not lost_any(bed), "a leader lost office, or a node was declared lost")

    return play


def late(fault: Fault, at_leader: bool) -> Scenario:
    """For half a minute from early in the exchange, which is about as long as that takes."""

    def play(bed: Testbed, client: Client) -> None:
        for machine in bed.machines:
            bed.network.cap(machine, 4)
        keys = ("tail", 7, len(bed.machines) * (6 << 20))
        job = client.submit("t", keys, "local", "--mirror", "never", "--detach")["job"]
        await_sent(bed, 2)
        with strike(bed, fault, bed.leader() if at_leader else follower(bed), Random(0)):
            time.sleep(30)
        expect(client.job("wait", job)["code"] == 0, "the job did not commit")
        losses = [line for node in bed.nodes for line in bed.log(node).splitlines() if "node_lost" in line]
        expect(not losses, f"sound nodes were declared lost: {losses}")
        terms = sum(bed.log(node).count('"event":"elected"') for node in bed.nodes)
        expect(fault is not clog_link or terms <= 2, f"a clogged link cost {terms - 1} leaders their office")
        expect(client.job("report", job)["json"]["crash_free"], "it is not called crash-free")
        for machine in bed.machines:
            bed.network.cap(machine, LINK_MBIT)
        expect_table(client, "t", job)

    return play


CASES = {f"deep_queues_{kind}": deep_queues(kind) for kind in ("upload", "local")}
# A reader draws on one link at a time, so at 1 Mbit/s this table alone would take five minutes.
CASES["deep_queues_wide"] = deep_queues("local", read_mbit=4)
CASES |= {
    f"late_{fault.__name__}_{role}{size}": late(fault, role == "leader")
    for fault in LATENESS
    for role in ("follower", "leader")
    for size in ("_small", "_wide")
}

"""Hold-ups that are no crash, on keys that leave the byte bound little to spare."""

import re
import signal
import time
from collections.abc import Callable
from random import Random

from .client import Client
from .faults import fill_disk, garble_wire, recorded, strike
from .paths import LOSS
from .record import await_true
from .scenarios import Scenario, await_sent, expect, expect_table, follower
from .testbed import Node, Testbed


def lost_any(bed: Testbed) -> bool:
    return any(re.search(LOSS, bed.log(node)) for node in bed.nodes)


def pause_thrice(bed: Testbed, node: Node, pause_s: float) -> None:
    for _ in range(3):
        bed.signal([node], signal.SIGSTOP)
        time.sleep(pause_s)
        bed.signal([node], signal.SIGCONT)
        time.sleep(1)


def short_pauses(bed: Testbed, node: Node) -> None:
    pause_thrice(bed, node, 2.5)


def longer_pauses(bed: Testbed, node: Node) -> None:
    """Just short of the silence after which a node is lost."""
    pause_thrice(bed, node, 3.5)


def slow_link(bed: Testbed, node: Node) -> None:
    bed.network.cap(node.machine, 1)


def several_slow_links(bed: Testbed, node: Node) -> None:
    others = [other for other in bed.nodes if other.machine not in (node.machine, bed.leader().machine)]
    slow_link(bed, node)
    slow_link(bed, others[0])
    bed.network.cap(others[-1].machine, 2)


def garbled_wire(bed: Testbed, node: Node) -> None:
    with strike(bed, garble_wire, node, Random(0)):
        time.sleep(15)


def held_up(hold_up: Callable[[Testbed, Node], None], shape: str, mib: int, kind: str = "shared") -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        node = follower(bed)
        for machine in bed.machines:
            bed.network.cap(machine, 40 // len(bed.machines))
        job = client.submit("t", (shape, 7, mib << 20), kind, "--mirror", "never", "--detach")["job"]
        await_sent(bed, 15)
        with recorded(bed, hold_up.__name__, [node.machine]):
            hold_up(bed, node)
        client.job("wait", job)
        report = client.job("report", job)["json"]
        for machine in bed.machines:
            bed.network.cap(machine, 40)
        expect_table(client, "t", job)
        sent = f"{report['bytes']['sort']} sorting bytes of {report['sort_bound']}"
        expect(report["crash_free"], f"no process ended, yet it is not crash-free: {sent}")
        # These keys do not pack. Those from another node of the owner's machine go into its spare as well.
        copies = (report["bytes"]["replication"] - report["repeated_bytes"]) / report["input_bytes"]
        expect(copies < 1.05, f"besides what was repeated, replication is {copies:.2f} copies of the keys")

    return play


def cancelled_after_a_full_disk(bed: Testbed, client: Client) -> None:
    """A job that does not commit has no D, and so no bound to excuse."""
    node = follower(bed)
    for machine in bed.machines:
        bed.network.cap(machine, 10)
    job = client.submit("t", ("stub", 7, 48 << 20), "shared", "--detach")["job"]
    await_sent(bed, 10)
    with strike(bed, fill_disk, node, Random(0)):
        await_true(lambda: "task_failed" in bed.log(bed.leader()), "a task to fail")
    client.job("cancel", job)
    client.job("wait", job)
    expect(client.job("report", job)["json"]["crash_free"], "it is not called crash-free")


CASES: dict[str, Scenario] = {"no_crash_cancelled_after_a_full_disk": cancelled_after_a_full_disk} | {
    f"no_crash_{hold_up.__name__}_{name}": held_up(hold_up, shape, mib)
    for hold_up in (short_pauses, longer_pauses, slow_link)
    for name, shape, mib in (("tail", "tail", 48), ("stub", "stub", 48), ("wide", "stub", 64))
}
CASES["no_crash_garbled_wire_wide"] = held_up(garbled_wire, "stub", 48)
CASES["no_crash_garbled_wire_local"] = held_up(garbled_wire, "stub", 32, "local")
CASES["no_crash_several_slow_links_wide"] = held_up(several_slow_links, "stub", 32)

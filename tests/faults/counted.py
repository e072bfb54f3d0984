"""Hold-ups that are no crash, on keys that leave the byte bound little to spare."""

import re
import signal
import time
from collections.abc import Callable

from .client import Client
from .paths import LOSS
from .scenarios import Scenario, await_phase, expect, expect_table, follower
from .testbed import Node, Testbed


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


def held_up(hold_up: Callable[[Testbed, Node], None], shape: str, mib: int) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        node = follower(bed)
        for machine in bed.machines:
            bed.network.cap(machine, 40 // len(bed.machines))
        job = client.submit("t", (shape, 7, mib << 20), "shared", "--mirror", "never", "--detach")["job"]
        await_phase(client, job, "exchanging")
        time.sleep(3)
        bed.record.add("fault", name=hold_up.__name__, machines=[node.machine])
        hold_up(bed, node)
        client.job("wait", job)
        report = client.job("report", job)["json"]
        for machine in bed.machines:
            bed.network.cap(machine, 40)
        expect_table(client, "t", job)
        lost = any(re.search(LOSS, bed.log(other)) for other in bed.nodes)
        # A straggler may be given up, if the report says so. A pause is never a reason.
        given_up = hold_up is slow_link and report["declared_lost"]
        sent = f"{report['bytes']['sort']} sorting bytes of {report['sort_bound']}"
        expect(
            report["crash_free"] or lost or given_up, f"no node was lost, yet it is not crash-free: {sent}"
        )

    return play


CASES = {
    f"no_crash_{hold_up.__name__}_{name}": held_up(hold_up, shape, mib)
    for hold_up in (short_pauses, longer_pauses, slow_link)
    for name, shape, mib in (("tail", "tail", 48), ("stub", "stub", 48), ("wide", "stub", 64))
}

"""A second fault while the other origins' keys are gathered, because the only copy of some input is away."""

import time
from random import Random

from .client import Client
from .faults import pause_node, strike
from .paths import count_paths
from .record import await_true
from .scenarios import Scenario, await_phase, expect, expect_table
from .testbed import Testbed


def await_gathered(bed: Testbed, client: Client, job: str) -> None:
    """Until there is a plan, and the links have then carried no keys for a second."""
    await_true(lambda: client.job("report", job)["json"]["phases"]["planned"], "a plan without the node")
    counts = [0]

    def is_quiet() -> bool:
        counts.append(bed.network.sent_bytes())
        return counts[-1] - counts[-2] < 128 << 10

    await_true(is_quiet, "the keys to be gathered", gap_s=1)


def restart_while_gathering(shape: str, leader: bool) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        absent, other = [node for node in bed.nodes if node is not bed.leader()][-2:]
        with strike(bed, pause_node, absent, Random(0)):
            job = client.submit("t", (shape, 8, 24 << 20), "local", "--detach")["job"]
            await_phase(client, job, "waiting")
            await_gathered(bed, client, job)
            restarted = bed.leader() if leader else other
            bed.record.add("fault", name="kill_node", machines=[restarted.machine])
            bed.kill([restarted])
            bed.start([restarted])
            time.sleep(10)  # the rest of the pause
        expect(client.job("wait", job)["code"] == 0, "the job did not resume")
        client.job("report", job)
        expect_table(client, "t", job)
        expect(count_paths(bed)["ranges of whole keys and heads"], "no gathered keys were used")

    return play


CASES = {
    f"gathered_{shape}_{'leader' if leader else 'owner'}_restarts": restart_while_gathering(shape, leader)
    for shape in ("cdx", "twin")
    for leader in (False, True)
}

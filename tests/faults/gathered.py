"""A second fault while the other origins' keys are gathered, because the only copy of some input is away."""

import time
from random import Random

from .client import Client
from .faults import pause_node, strike
from .paths import count_paths
from .scenarios import Scenario, await_phase, expect, expect_table
from .testbed import Testbed


def restart_while_gathering(shape: str, leader: bool) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        absent, other = [node for node in bed.nodes if node is not bed.leader()][-2:]
        with strike(bed, pause_node, absent, Random(0)):
            job = client.submit("t", (shape, 8, 24 << 20), "local", "--detach")["job"]
            await_phase(client, job, "waiting")
            time.sleep(5)
            restarted = bed.leader() if leader else other
            bed.record.add("fault", name="kill_node", machines=[restarted.machine])
            bed.kill([restarted])
            bed.start([restarted])
            time.sleep(10)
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

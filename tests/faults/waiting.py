"""A second fault while a job waits, because the only copy of some input is away."""

import time
from random import Random

from .client import Client
from .faults import pause_node, strike
from .record import await_true
from .scenarios import Scenario, await_phase, expect, expect_table
from .testbed import Testbed


def await_other_sorts(client: Client, job: str) -> None:
    def only_one_is_missing() -> bool:
        view = client.poll("job", "status", job)
        return bool(view and view["done"] == view["total"] - 1)

    await_true(only_one_is_missing, "the other nodes to sort")


def restart_while_waiting(shape: str, leader: bool) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        absent, other = [node for node in bed.nodes if node is not bed.leader()][-2:]
        with strike(bed, pause_node, absent, Random(0)):
            job = client.submit("t", (shape, 8, 24 << 20), "local", "--detach")["job"]
            await_phase(client, job, "waiting")
            await_other_sorts(client, job)
            restarted = bed.leader() if leader else other
            bed.record.add("fault", name="kill_node", machines=[restarted.machine])
            bed.kill([restarted])
            bed.start([restarted])
            time.sleep(10)  # the rest of the pause
        expect(client.job("wait", job)["code"] == 0, "the job did not resume")
        client.job("report", job)
        expect_table(client, "t", job)

    return play


CASES = {
    f"only_copy_away_{shape}_{'leader' if leader else 'owner'}_restarts": restart_while_waiting(shape, leader)
    for shape in ("cdx", "twin")
    for leader in (False, True)
}

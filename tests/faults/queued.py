"""Links so thin that the queue in front of each holds half a minute of data, which leases must cross too."""

from .client import Client
from .counted import lost_any
from .scenarios import Scenario, expect, expect_table
from .testbed import Testbed


def deep_queues(kind: str, read_mbit: int = 1) -> Scenario:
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


CASES = {f"deep_queues_{kind}": deep_queues(kind) for kind in ("upload", "local")}
# A reader draws on one link at a time, so at 1 Mbit/s this table alone would take five minutes.
CASES["deep_queues_wide"] = deep_queues("local", read_mbit=4)

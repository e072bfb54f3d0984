"""A link that is dead for six seconds, in jobs whose byte bound could pay for nothing twice."""

import time
from random import Random

from .client import Client
from .faults import cut_pair, strike
from .later import Chain
from .scenarios import Scenario, await_phase, expect, expect_table, follower
from .testbed import Testbed


def six_seconds(change: str, delay_s: float) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        chain = Chain(client, "local", shape="paired", size=24 << 20)
        for machine in bed.machines:
            bed.network.cap(machine, 4)
        node = follower(bed)
        chain.start(change, "--detach", "--patience", "40s")
        await_phase(client, chain.job, "exchanging")
        time.sleep(delay_s)
        with strike(bed, cut_pair, node, Random(0)):
            time.sleep(6)
        expect(chain.report()["crash_free"], "a cut was taken for a crash")
        for machine in bed.machines:
            bed.network.cap(machine, 40)
        expect_table(client, "t", chain.job)

    return play


CASES = {
    f"six_second_cut_{change}_after_{delay_s}_s": six_seconds(change, delay_s)
    for change in ("grown", "renewed")
    for delay_s in (0, 1, 2, 4)
}
CLUSTERS = dict.fromkeys(CASES, (6, 6))

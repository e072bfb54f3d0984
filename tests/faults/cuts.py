"""A link or a machine that is silent for six seconds, on keys that prove little of their byte bound."""

import time
from random import Random

from .client import Client
from .faults import Fault, cut_off, cut_pair, pause_machine, strike
from .later import Chain
from .scenarios import Scenario, await_phase, expect, expect_table, follower
from .testbed import Testbed


def six_seconds(change: str, delay_s: float, fault: Fault = cut_pair) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        chain = Chain(client, "local", shape="paired", size=24 << 20)
        for machine in bed.machines:
            bed.network.cap(machine, 4)
        node = follower(bed)
        chain.start(change, "--detach", "--patience", "40s")
        await_phase(client, chain.job, "exchanging")
        time.sleep(delay_s)
        with strike(bed, fault, node, Random(0)):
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
# No call can go round these.
CASES |= {
    f"six_second_{fault.__name__}_{change}": six_seconds(change, 1, fault)
    for change in ("grown", "renewed")
    for fault in (cut_off, pause_machine)
}
CLUSTERS = dict.fromkeys(CASES, (6, 6))

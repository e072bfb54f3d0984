"""Merges whose long --remove list lies with the holders of its ranges."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import Client
from .faults import Fault, cut_off, power_loss_everywhere, strike
from .inputs import make_keys
from .later import Chain
from .nemesis import COMMIT, caught_at
from .record import PROGRESS_LIMIT_S
from .scenarios import Scenario, expect, expect_table, follower
from .testbed import Testbed


def start_merge(chain: Chain) -> None:
    """A twentieth of the base is listed, and a tenth of the additions."""
    added = make_keys((chain.recipe[0], 41, chain.recipe[2] // 50))
    chain.start("merge", "--detach", removed=make_keys(chain.recipe)[::20] + added[::10])


def expect_result(chain: Chain) -> None:
    listed = chain.report()["listed"]
    expect(listed["keys"] > 1000 and listed["unmatched"] == 0, f"the list was counted as {listed}")
    expect_table(chain.client, "t", chain.job)


def holder_is_destroyed(bed: Testbed, client: Client) -> None:
    chain = Chain(client, "shared")
    bed.destroy(follower(bed).machine)
    start_merge(chain)
    expect_result(chain)


def struck_in_mid_merge(fault: Fault, bait: str) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        chain = Chain(client, "local")
        with contextlib.ExitStack() as active, ThreadPoolExecutor(1) as pool:
            pending = pool.submit(start_merge, chain)
            with caught_at(bed, bait, PROGRESS_LIMIT_S) as caught:
                expect(caught, f"no node wrote {bait}")
                active.enter_context(strike(bed, fault, bed.leader(), Random(1)))
            time.sleep(5)
            active.close()
            client.await_everyone()
            pending.result()
        expect_result(chain)

    return play


CASES: dict[str, Scenario] = {"listed_holder_destroyed": holder_is_destroyed}
CASES |= {
    f"listed_{moment}_{fault.__name__}": struck_in_mid_merge(fault, bait)
    for moment, bait in (("plan", "plan/"), ("commit", COMMIT))
    for fault in (power_loss_everywhere, cut_off)
}

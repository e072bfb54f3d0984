"""A link that is dead for a while. An owner asks again and keeps its range."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import Client
from .counted import lost_any
from .inputs import USUAL_SHAPES
from .load import TABLES, Load
from .network import LINK_MBIT, address
from .scenarios import Scenario, await_sent, expect, expect_table
from .seeded import await_repair, learn_verdicts, lose_power_and_machine
from .testbed import Testbed

DEAD_PATH_S = 4  # for up to 200 nodes


def cut_in_mid_job(
    bed: Testbed, client: Client, keys: tuple[str, int, int], cut_s: int
) -> tuple[str, list[int]]:
    """Returns the job and the two machines."""
    # The exchange must outlast the cut, or idle nodes would race the ranges that wait.
    for machine in bed.machines:
        bed.network.cap(machine, 2)
    job = client.submit("t", keys, "local", "--mirror", "never", "--detach")["job"]
    await_sent(bed, 3)
    pair = [machine for machine in bed.machines if machine != bed.leader().machine][-2:]
    hosts = f"{{ {', '.join(map(address, pair))} }}"
    bed.record.add("fault", name="cut_pair", machines=pair)
    with bed.network.filtering(f"ip saddr {hosts} ip daddr {hosts} drop"):
        time.sleep(cut_s)
    bed.record.add("healed", name="cut_pair")
    expect(client.job("wait", job)["code"] == 0, "the job did not commit")
    for machine in bed.machines:
        bed.network.cap(machine, LINK_MBIT)
    return job, pair


def asked_across(bed: Testbed, job: str, pair: list[int]) -> bool:
    """Whether a range was finished by an owner that had to ask again for a slice from beyond the cut."""
    sign = rf"job {job}: range \d+ was finished after node (\d+) was asked again"
    return any(
        {owner.machine, bed.nodes[int(origin)].machine} == set(pair)
        for owner in bed.on(*pair)
        for origin in re.findall(sign, bed.log(owner))
    )


def brief_cut_among_many_origins(bed: Testbed, client: Client) -> None:
    load = Load(client, 1, list(USUAL_SHAPES), 128 << 10)
    with ThreadPoolExecutor(2) as pool:
        users = [pool.submit(load.submitter, 0), pool.submit(load.reader, 0)]
        try:
            # Each slice fits one packet, so no call is in mid-slice.
            job, pair = cut_in_mid_job(bed, client, ("page", 9, 96 << 20), DEAD_PATH_S + 1)
        finally:
            load.over.set()
        for user in users:
            user.result()
    learn_verdicts(client)
    expect(client.job("report", job)["json"]["crash_free"], "it is not called crash-free")
    expect_table(client, "t", job)
    await_repair(bed, client)
    lose_power_and_machine(bed, client, pair[0], Random(0))
    expect_table(client, "t", job)
    for table in TABLES:
        client.cat(table)
    expect(asked_across(bed, job, pair), "no range was finished after asking again")


def long_cut_while_ranges_wait(bed: Testbed, client: Client) -> None:
    """On keys that earn too little to do a range again."""
    job, pair = cut_in_mid_job(bed, client, ("stub", 9, 192 << 20), 30)
    expect(client.job("report", job)["json"]["crash_free"], "it is not called crash-free")
    expect("task_failed" not in bed.log(bed.leader()) or lost_any(bed), "an owner gave its range up")
    expect(asked_across(bed, job, pair), "no range was finished after asking again")
    expect_table(client, "t", job)


CASES: dict[str, Scenario] = {
    case.__name__: case for case in (brief_cut_among_many_origins, long_cut_while_ranges_wait)
}
# Nodes and machines.
CLUSTERS = {"brief_cut_among_many_origins": (72, 8), "long_cut_while_ranges_wait": (8, 8)}

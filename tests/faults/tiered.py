"""Deltas that are merged with each other, while machines fail and files move."""

import contextlib
import time
from random import Random

from .client import Client
from .faults import Fault, fail_fsync, kill_node, power_loss, power_loss_everywhere, strike
from .inputs import make_keys
from .network import address
from .record import await_true
from .scenarios import Scenario, await_no_files, expect, follower, held
from .seeded import await_repair, lose_power_and_machine
from .testbed import Testbed

SIZE = 8 << 20


def read_all_versions(client: Client) -> None:
    for version in client.versions("t"):
        expect(client.cat("t", version=version)["code"] == 0, f"version {version} cannot be read")


def stored_bytes(bed: Testbed) -> int:
    sizes = {}
    for path in (path for node in bed.nodes for path in node.disk.files()):
        with contextlib.suppress(FileNotFoundError):
            if path.name.startswith(("segment", "layer")):
                sizes[path.stat().st_ino] = path.stat().st_size
    return sum(sizes.values())


def struck_in_a_merge(fault: Fault, bait: str) -> Scenario:
    """With no job running, only a compactor syncs a draft, or a job's folder after a rename."""

    def play(bed: Testbed, client: Client) -> None:
        first, dice, strikes = ("tail", 40, SIZE), Random(0), 0
        client.submit("t", first, "local", "--keep", 20, "--mirror", "before-commit")
        for night in range(1, 13):
            client.merge("t", ("tail", 40 + night, SIZE // 5), "shared", removed=make_keys(first)[night::500])
            with contextlib.ExitStack() as active:
                with held(bed.nodes, bait):
                    time.sleep(2)
                    if caught := [node for node in bed.nodes if node.disk.sprung()]:
                        active.enter_context(strike(bed, fault, dice.choice(caught), dice))
                        strikes += 1
                time.sleep(1 if caught else 0)
            client.await_everyone()
            client.cat("t")
            if strikes == 3:
                break
        expect(strikes, "no deltas were merged")
        await_repair(bed, client)
        lose_power_and_machine(bed, client, follower(bed).machine, dice)
        read_all_versions(client)

    return play


def versions_travel_together(bed: Testbed, client: Client) -> None:
    """Kept versions rest on one base by different deltas. A repair and a drain must not copy it for each."""
    client.submit("t", ("url", 40, 2 * SIZE), "local", "--keep", 6, "--mirror", "before-commit")
    for night in range(1, 13):
        client.merge("t", ("url", 40 + night, 20_000), "upload")
        if night == 9:
            client.rollback("t")
    await_true(lambda: any(p.name.startswith("layer") for p in bed.nodes[0].disk.files()), "a layer")
    before = stored_bytes(bed)
    client.run("add", "cluster", "add", address(6))
    bed.follow_cluster_file()
    client.await_everyone()
    client.run("drain", "cluster", "drain", "n5")
    await_true(lambda: not bed.nodes[5].disk.files(), "the drained node to hold no file")
    bed.destroy(4)
    await_repair(bed, client)
    await_true(lambda: stored_bytes(bed) < 1.1 * before, "each base to have just two copies")
    client.merge("t", ("url", 60, 20_000), "upload")
    read_all_versions(client)
    for table in client.await_two_copies()["tables"]:
        client.rm(table["name"])
    await_no_files(bed)


CASES: dict[str, Scenario] = {"tiered_versions_travel_together": versions_travel_together}
CLUSTERS = dict.fromkeys(CASES, (6, 6))
CASES |= {
    f"tiered_{moment}_{fault.__name__}": struck_in_a_merge(fault, bait)
    for fault in (kill_node, power_loss, power_loss_everywhere, fail_fsync)
    for moment, bait in (("draft", "/scratch/"), ("rename", "/data/"))
}

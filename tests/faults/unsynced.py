"""A node is killed between a rename and its folder's sync, and starts again. Later the power fails."""

from collections.abc import Callable
from random import Random

from .client import Client
from .faults import cut_power
from .record import await_true
from .scenarios import Scenario, expect, expect_table
from .seeded import await_keepers, await_repair, lose_power_and_machine
from .testbed import Node, Testbed


def kill_before_sync(bed: Testbed, nodes: list[Node], has_renamed: Callable[[], object]) -> None:
    """On a slow disk, each sync waits a moment before it does anything."""
    for node in bed.nodes:
        node.disk.order("slow")
    bed.start(bed.nodes)
    await_true(has_renamed, "the rename", 0.002)
    bed.kill(nodes)
    for node in bed.nodes:
        node.disk.revoke("slow")


def repaired_copy(bed: Testbed, client: Client) -> None:
    def holders() -> list[Node]:
        return [node for node in bed.nodes if any(node.disk.folder.glob(f"data/{job}/segment-*"))]

    job = client.submit("t", ("url", 1, 1000), "shared", "--mirror", "before-commit")["job"]
    emptied, other = holders()
    bed.destroy(emptied.machine)
    kill_before_sync(bed, bed.nodes, lambda: len(holders()) == 2)
    client.await_everyone()
    await_repair(bed, client)
    lose_power_and_machine(bed, client, other.machine, Random(1))
    expect_table(client, "t", job)


def keepers_log(bed: Testbed, client: Client) -> None:
    await_keepers(bed, client)
    keeper = next(node for node in bed.keepers if node is not bed.leader())
    log = keeper.disk.folder / "catalog" / "records"
    bed.kill([keeper])
    log.unlink()
    keeper.disk.take_as_durable()
    kill_before_sync(bed, [keeper], log.exists)
    client.await_everyone()
    await_keepers(bed, client)
    client.submit("confirmed", ("url", 1, 1000), "shared")
    await_keepers(bed, client)
    cut_power(bed, [keeper], Random(1))
    expect(log.exists() and b"confirmed" in log.read_bytes(), "a keeper lost a write that it had confirmed")
    client.await_everyone()


CASES: dict[str, Scenario] = {f"unsynced_{play.__name__}": play for play in (repaired_copy, keepers_log)}

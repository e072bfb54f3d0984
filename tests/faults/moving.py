"""Faults while copies move to new nodes, beside a reader of every kept version."""

import contextlib
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import Client
from .faults import Fault, empty_disk, fail_fsync, kill_node, pause_machine, power_loss_everywhere, strike
from .later import Chain
from .network import address
from .record import await_true
from .scenarios import FIRST, Scenario, expect, expect_table, held
from .seeded import await_keepers, lose_power_and_machine
from .testbed import Node, Testbed

VERSIONS = (1, 2, 3)


@contextlib.contextmanager
def reading(client: Client) -> Iterator[None]:
    over = threading.Event()

    def read() -> None:
        while not over.is_set():
            for version in VERSIONS:
                client.cat("t", "--prefix", "com,host1", version=version)

    with ThreadPoolExecutor(1) as pool:
        reader = pool.submit(read)
        try:
            yield
        finally:
            over.set()
        reader.result()


def segments(node: Node) -> set[tuple[str, str]]:
    return {(path.parent.name, path.name) for path in node.disk.files() if path.name.startswith("segment")}


def struck_in_mid_move(fault: Fault, at_leader: bool, shape: str = "page") -> Scenario:
    """Once a node has given a copy up, the power fails, and the holder that kept its own is destroyed."""

    def play(bed: Testbed, client: Client) -> None:
        chain = Chain(client, "local", "--keep", len(VERSIONS), shape=shape, size=32 << 20)
        chain.start("appended")
        chain.start("rewritten")
        client.job("wait", chain.job, "--mirrored")
        client.load(FIRST)
        old = {node.machine: segments(node) for node in bed.nodes}
        for machine in (4, 5):
            client.run("add", "cluster", "add", address(machine))
        bed.follow_cluster_file()
        new = bed.on(4, 5)

        def moved() -> list[int]:
            arrived = segments(new[0]) | segments(new[1])
            gone = {name for at, names in old.items() for name in names - segments(bed.nodes[at])}
            return [at for at in old if gone & arrived & segments(bed.nodes[at])]

        with reading(client):
            with contextlib.ExitStack() as active:
                with held(new, "/scratch/"):
                    client.await_everyone()
                    await_true(new[0].disk.sprung, "a copy to be on its way", 0.01)
                    active.enter_context(strike(bed, fault, bed.leader() if at_leader else new[0], Random(0)))
                time.sleep(5)
            client.await_everyone()
            await_keepers(bed, client)
            await_true(moved, "a node to give a copy up", 0.01)
        lose_power_and_machine(bed, client, moved()[0], Random(0))
        expect_table(client, "t", chain.job)
        for version in VERSIONS:
            expect(client.cat("t", version=version)["code"] == 0, f"version {version} cannot be read")
        expect_table(client, "u", client.submit("u", FIRST, "dataset")["job"])

    return play


CASES: dict[str, Scenario] = {
    f"move_{fault.__name__}_{'leader' if at_leader else 'receiver'}": struck_in_mid_move(fault, at_leader)
    for at_leader, faults in (
        (True, (kill_node, pause_machine, power_loss_everywhere)),
        (False, (empty_disk, fail_fsync, pause_machine)),
    )
    for fault in faults
}

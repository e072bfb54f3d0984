"""Writers append and readers look, each at any node, while nodes, the leader and the power fail."""

import contextlib
import http.client
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from random import Random

from . import faults
from .client import Client
from .other_reads import connect
from .record import await_true
from .scenarios import Scenario, expect, follower
from .seeded import lose_power_and_machine
from .testbed import Testbed

WRITERS = 6
STEADY_TABLE = "steady"  # which `steady_appender` checks itself
HOSTS = ("a", "m", "z")  # each post has a line under each


def lines_of(writer: int, number: int) -> list[str]:
    return [f"{host} {writer} {number}" for host in HOSTS]


class Traffic:
    """A writer repeats each post until it is confirmed. Odd ones give no id, so they go on to the next."""

    def __init__(self, bed: Testbed, table: str = "live") -> None:
        self.bed = bed
        self.table = table
        self.over = threading.Event()
        self.confirmed: list[tuple[int, int]] = []
        self.seen: set[str] = set()  # by a read that has ended
        self.sent: set[str] = set()
        self.reads = 0

    def call(self, dice: Random, method: str, path: str, body: str | None = None) -> str | None:
        connection, headers = connect(self.bed, dice.choice(self.bed.nodes), 3)
        try:
            connection.request(method, f"/v1/tables/{self.table}/{path}", body, headers)
            text = (response := connection.getresponse()).read().decode()
        except (OSError, http.client.HTTPException):
            time.sleep(0.05)
            return None
        finally:
            connection.close()
        expect(response.status in (200, 503), f"{method} {path} got {response.status}: {text}")
        return text if response.status == 200 else None

    def write(self, writer: int) -> None:
        dice, number = Random(writer), 0
        while not self.over.is_set():
            lines = lines_of(writer, number)
            self.sent.update(lines)
            path = "append" if writer % 2 else f"append?request_id={writer}-{number}"
            if is_confirmed := self.call(dice, "POST", path, "\n".join(lines)) is not None:
                self.confirmed.append((writer, number))
            number += is_confirmed or writer % 2

    def read_once(self, dice: Random) -> bool:
        due = {line for post in list(self.confirmed) for line in lines_of(*post)} | self.seen.copy()
        if (text := self.call(dice, "GET", "keys")) is None:
            return False
        lines = text.splitlines()
        found = set(lines)
        expect(lines == sorted(found), "a line is doubled or out of order")
        expect(due <= found, f"lost or unseen: {sorted(due - found)[:5]}")
        expect(found <= self.sent.copy(), "a line was never sent")
        expect(set(Counter(line[2:] for line in lines).values()) == {len(HOSTS)}, "a post is there in part")
        self.seen.update(found)
        self.reads += 1
        return True

    def read(self, reader: int) -> None:
        dice = Random(f"reader {reader}")
        while not self.over.wait(0.05):
            if self.confirmed:
                self.read_once(dice)

    def await_progress(self) -> None:
        posts, reads = len(self.confirmed) + 3 * WRITERS, self.reads + 3
        await_true(
            lambda: self.over.is_set() or (len(self.confirmed) >= posts and self.reads >= reads),
            "appends and reads to go on",
        )


@contextlib.contextmanager
def steady_appender(bed: Testbed) -> Iterator[None]:
    """Beside a case that was written for a quiet cluster. In the end, all that was confirmed must be read."""
    traffic = Traffic(bed, STEADY_TABLE)
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(traffic.write, 0)
        try:
            await_true(lambda: traffic.confirmed, "the first append")
            yield
        finally:
            traffic.over.set()
    writer.result()
    dice = Random(3)
    await_true(lambda: traffic.read_once(dice), "a last read of the appends")
    bed.record.add("appends", confirmed=len(traffic.confirmed), reads=traffic.reads)


def under(fault: faults.Fault) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        traffic = Traffic(bed)
        with ThreadPoolExecutor(WRITERS + 2) as pool:
            users = [pool.submit(traffic.write, writer) for writer in range(WRITERS)]
            users += [pool.submit(traffic.read, reader) for reader in range(2)]
            for user in users:
                user.add_done_callback(lambda _: traffic.over.set())
            try:
                for at_leader in (False, True):
                    traffic.await_progress()
                    with faults.strike(bed, fault, bed.leader() if at_leader else follower(bed), Random(1)):
                        if fault not in faults.WIDE:
                            traffic.await_progress()
                    client.await_everyone()
                traffic.await_progress()
            finally:
                traffic.over.set()
                for user in users:
                    user.result()
        lose_power_and_machine(bed, client, bed.leader().machine, Random(2))
        dice = Random(3)
        await_true(lambda: traffic.read_once(dice), "a last read")
        bed.record.add("appends", confirmed=len(traffic.confirmed), reads=traffic.reads)

    return play


FAULTS = (
    faults.kill_node,
    faults.pause_machine,
    faults.cut_off,
    faults.power_loss,
    faults.power_loss_everywhere,
)
CASES: dict[str, Scenario] = {f"append_{fault.__name__}": under(fault) for fault in FAULTS}

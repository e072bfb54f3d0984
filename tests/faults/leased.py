"""Look-ups on every node, while a table changes and nodes fail. None may be stale, or go back.

One operator makes the changes, one after another, and reads each state with `cat`, which the checker judges.
The look-ups are too many for it, so they are held against those states here.
"""

import bisect
import contextlib
import hashlib
import http.client
import itertools
import json
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import NamedTuple

from .client import Client
from .faults import (
    Fault,
    cannot_be_dialled,
    cannot_dial,
    cut_off,
    cut_pair,
    kill_node,
    pause_machine,
    pause_node,
    recorded,
    strike,
)
from .other_reads import connect, fetch
from .record import Event
from .scenarios import Scenario, expect
from .testbed import Node, Testbed

PREFIX = "com,host1"
MISSING = "no table"
SIZE = 200_000


class Span(NamedTuple):
    """A change and the state that it made, or a look-up and the state that it saw."""

    start: float
    end: float
    state: str
    who: str = ""


def find_stale(changes: list[Span], reads: list[Span]) -> Span | None:
    """Gives each read the earliest change that explains it, given all that ended before it began."""
    ends: list[tuple[float, int]] = [(change.end, number) for number, change in enumerate(changes)]
    least = 0
    for read in sorted(reads):
        while ends and ends[0][0] < read.start:
            least = max(least, ends.pop(0)[1])
        begun = bisect.bisect_right(changes, read.end, key=lambda change: change.start)
        number = next((at for at in range(least, begun) if changes[at].state == read.state), None)
        if number is None:
            return read
        bisect.insort(ends, (read.end, number))
    return None


def look_up(bed: Testbed, node: Node, done: threading.Event) -> list[Span]:
    """Requests that wait in a paused node's socket are the first that it sees when it wakes."""
    reads = []
    connection, headers = connect(bed, node, 1)
    while not done.wait(0.005):
        start = bed.record.now()
        try:
            connection.request("GET", f"/v1/tables/t/keys?prefix={PREFIX}", headers=headers)
            response = connection.getresponse()
            state = hashlib.sha1(response.read()).hexdigest()
        except (OSError, http.client.HTTPException):
            connection.close()
            continue
        if response.status in (200, 404):
            state = state if response.status == 200 else MISSING
            reads.append(Span(start, bed.record.now(), state, node.name))
    return reads


class Operator:
    def __init__(self, client: Client) -> None:
        self.client = client
        self.changes: list[Span] = []
        self.steps = self.all_steps()

    def all_steps(self) -> Iterator[Event]:
        client = self.client
        for turn in itertools.count(1):
            yield client.submit("t", ("url", 3 * turn, SIZE), "upload", "--mirror", "before-commit")
            yield client.take_down("t", [f"{PREFIX})/1"])
            yield client.merge("t", ("url", 3 * turn + 1, SIZE // 10), "upload")
            yield client.takedown("lift", "t", turn)
            yield client.rollback("t")
            yield client.rm("t")

    def change(self) -> None:
        made = next(self.steps)
        read = self.client.cat("t", "--prefix", PREFIX, must_succeed=made["kind"] != "rm")
        expect(made["code"] == 0, "a change has failed")
        self.changes.append(Span(made["start"], made["end"], MISSING if read["code"] else read["sha1"]))


@contextlib.contextmanager
def readers(bed: Testbed, operator: Operator, nodes: list[Node]) -> Iterator[list[Span]]:
    """The list is filled and judged at the end."""
    done = threading.Event()
    reads: list[Span] = []
    with ThreadPoolExecutor(2 * len(nodes)) as pool:
        running = [pool.submit(look_up, bed, node, done) for node in 2 * nodes]
        try:
            yield reads
        finally:
            done.set()
    reads += [read for one in running for read in one.result()]
    stale = find_stale(operator.changes, reads)
    expect(not stale, f"no state explains {stale}; the changes were {operator.changes}")
    expect({read.who for read in reads} == {node.name for node in nodes}, "some node has answered nothing")


def changes_under(fault: Fault, at_leader: bool) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        operator = Operator(client)
        operator.change()
        with readers(bed, operator, bed.nodes):
            for turn in range(6):
                others = [node for node in bed.nodes if node is not bed.leader()]
                time.sleep(1)  # for all to have a lease and a view
                victim = bed.leader() if at_leader else others[-turn % len(others)]
                with strike(bed, fault, victim, Random(0)):
                    operator.change()
                    time.sleep(0.3)
                bed.start(bed.nodes)
                client.await_everyone()

    return play


@contextlib.contextmanager
def no_etcd_and_no_leader(bed: Testbed) -> Iterator[None]:
    cluster = json.loads(bed.file.read_text())
    ports = ", ".join({member["peer_address"].rpartition(":")[2] for member in cluster["etcd"]})
    with recorded(bed, "no_etcd", bed.machines), bed.network.filtering(f"tcp dport {{ {ports} }} drop"):
        with strike(bed, kill_node, bed.leader(), Random(0)):
            yield


def reads_outlive_etcd(bed: Testbed, client: Client) -> None:
    """For longer than any lease or cached view lasts, and also on a node that has had no reader."""
    operator = Operator(client)
    for _ in range(3):
        operator.change()
    cold, *warm = [node for node in bed.nodes if node is not bed.leader()]
    with readers(bed, operator, warm) as reads:
        time.sleep(1)
        with no_etcd_and_no_leader(bed):
            time.sleep(25)
            late = bed.record.now()
            client.cat("t")
            with readers(bed, operator, [cold]):
                time.sleep(3)
            over = bed.record.now()
    served = {read.who for read in reads if late < read.start and read.end < over}
    expect(served == {node.name for node in warm}, "some node has stopped answering")
    bed.start(bed.nodes)
    client.await_everyone()


def rolling_restart(bed: Testbed, client: Client) -> None:
    """The table changes, and then all nodes but one are restarted in turn. That one is seldom asked for it,
    so its view is old when keepers that have all started anew renew its lease for another table."""
    operator = Operator(client)
    operator.change()
    client.submit("busy", ("url", 1000, SIZE), "upload", "--mirror", "before-commit")
    for kept in bed.nodes[-2:]:
        with readers(bed, operator, [kept]):
            time.sleep(1)
        operator.change()
        for node in (node for node in bed.nodes if node is not kept):
            with strike(bed, kill_node, node, Random(0)):
                pass
            client.await_everyone()
            fetch(client, kept, "busy", None, ["--prefix", PREFIX])
        for _ in range(5):
            time.sleep(0.3)
            fetch(client, kept, "busy", None, ["--prefix", PREFIX])
        with readers(bed, operator, [kept]):
            time.sleep(1)


FAULTS = (kill_node, pause_node, pause_machine, cut_off, cut_pair, cannot_dial, cannot_be_dialled)
CASES: dict[str, Scenario] = {f"leased_{fault.__name__}": changes_under(fault, False) for fault in FAULTS}
CASES |= {f"leased_leader_{fault.__name__}": changes_under(fault, True) for fault in FAULTS[:4]}
CASES |= {"leased_reads_outlive_etcd": reads_outlive_etcd}
CLUSTERS = dict.fromkeys(CASES, (7, 7))
CASES |= {f"{name}_on_three": play for name, play in CASES.items() if name.endswith(("cut_off", "etcd"))}
CLUSTERS = dict.fromkeys(CASES, (3, 3)) | CLUSTERS
CASES["leased_rolling_restart"] = rolling_restart
CLUSTERS["leased_rolling_restart"] = (4, 4)

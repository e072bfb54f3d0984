"""A token with one right outlives faults, and no node accepts it once `revoke` has returned."""

import contextlib
import http.client
import json
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import Client
from .faults import (
    Fault,
    back_up,
    cannot_be_dialled,
    cut_off,
    pause_machine,
    power_loss,
    power_loss_everywhere,
    rolled_back,
    strike,
)
from .other_reads import connect
from .record import await_true
from .scenarios import Scenario, expect, follower
from .testbed import Node, Testbed

READ = "/v1/tables/t/keys?prefix=com&limit=1"


def ask(bed: Testbed, node: Node, path: str, token: str = "", body: str | None = None) -> tuple[int, bytes]:
    """The status is 0 if no answer came."""
    connection, headers = connect(bed, node, 40)
    try:
        headers |= {"Authorization": f"Bearer {token}"} if token else {}
        connection.request("POST" if body else "GET", path, body, headers)
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


def create(bed: Testbed, name: str) -> str:
    body = json.dumps({"allow": "read", "tables": ["t"], "name": name})
    status, answer = ask(bed, follower(bed), "/v1/tokens", body=body)
    expect(status == 201, f"no token: {status} {answer!r}")
    return str(json.loads(answer)["token"])


@contextlib.contextmanager
def in_use(bed: Testbed, token: str) -> Iterator[list[float]]:
    """On every node. Gives the times at which the reads began that were allowed."""
    allowed: list[float] = []
    ended = threading.Event()

    def keep_reading(node: Node, path: str) -> None:
        while not ended.wait(0.02):
            began = time.monotonic()
            if ask(bed, node, path, token)[0] in (200, 403):
                allowed.append(began)

    with ThreadPoolExecutor(2 * len(bed.nodes)) as pool:
        # A 403 too shows that a node accepts the token, and it needs no other node for that.
        paths = [path for path in (READ, "/v1/jobs") for _ in bed.nodes]
        readers = pool.map(keep_reading, 2 * bed.nodes, paths)
        try:
            yield allowed
        finally:
            ended.set()
        list(readers)


def revoked_during(fault: Fault, at_leader: bool) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        def await_verdicts() -> None:
            client.await_everyone()
            wanted = [(node, *pair) for node in bed.nodes for pair in [(kept, 200), (revoked, 401)]]
            await_true(
                lambda: all(ask(bed, node, READ, token)[0] == status for node, token, status in wanted),
                "all nodes to allow the one token and refuse the other",
            )

        client.submit("t", ("url", 1, 100_000), "shared", "--mirror", "before-commit")
        kept, revoked = create(bed, "kept"), create(bed, "revoked")
        victim = bed.leader() if at_leader else follower(bed)
        back_up(bed, victim.machine)
        with in_use(bed, revoked) as allowed:
            await_true(lambda: allowed, "a read")
            with strike(bed, fault, victim, Random(1)):
                expect(client.run("revoke", "token", "revoke", "revoked")["code"] == 0, "it was not revoked")
                revoked_at = time.monotonic()
            await_verdicts()
        expect(max(allowed) < revoked_at, "a read with the revoked token was allowed")
        with strike(bed, power_loss_everywhere, victim, Random(0)):
            pass
        await_verdicts()

    return play


CASES: dict[str, Scenario] = {
    f"token_{'leader' if at_leader else 'follower'}_{fault.__name__}": revoked_during(fault, at_leader)
    for fault in (pause_machine, power_loss, cut_off, cannot_be_dialled, rolled_back)
    for at_leader in (False, True)
}

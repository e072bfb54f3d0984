"""A view shows each key once while keys move between its tables, obeys takedowns, and is durable."""

import threading
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import Client
from .faults import Fault, cut_off, kill_machine, pause_machine, strike
from .granted import ask
from .inputs import as_text
from .scenarios import Scenario, expect
from .seeded import lose_power_and_machine
from .testbed import Node, Testbed

SHOWN = [b"org,example)/ %d0101000000 u m 200 D 9" % year for year in range(1000, 3000)]
HIDDEN = [b"org,example)/secret 2014 u m 200 D 9", b"org,example,secret:81)/ 2014 u m 200 D 9"]
ANSWERS = {
    "keys?prefix=org,example": SHOWN,
    "cdx?url=*.example.org&limit=-3": SHOWN[-3:],
    "cdx?url=example.org&sort=reverse": SHOWN[::-1],
    "cdx?url=example.org&closest=20000102&limit=1": SHOWN[1000:1001],
}


def must(client: Client, *words: object) -> None:
    """The checker's model knows only generated keys, so it is not told what this does."""
    expect(client.run("aside", *words)["code"] == 0, f"{words} failed")


def keys_move_during(fault: Fault) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        (lines := bed.root / "lines").write_bytes(as_text(SHOWN + HIDDEN))
        must(client, "submit", "a", lines)
        must(client, "submit", "b", "/dev/null")
        must(client, "view", "create", "v", "a", "b")
        must(client, "takedown", "add", "a", "--url", "example.org/secret")
        must(client, "takedown", "add", "v", "--url", "secret.example.org/*")
        ended = threading.Event()

        def keep_reading(node: Node) -> int:
            answered = 0
            while not ended.wait(0.001):
                for query, wanted in ANSWERS.items():
                    status, body = ask(bed, node, f"/v1/tables/v/{query}")
                    is_right = status in (0, 503) or body == as_text(wanted)
                    expect(is_right, f"{query} gave {status} {body[:200]!r}")
                    answered += status == 200
            return answered

        def move_to_and_fro() -> None:
            for source, target in [("a", "b"), ("b", "a")] * 3:
                must(client, "merge", target, lines)
                must(client, "submit", source, "/dev/null", "--allow-empty")

        with ThreadPoolExecutor(len(bed.nodes)) as pool:
            readers = pool.map(keep_reading, bed.nodes)
            try:
                move_to_and_fro()
                with strike(bed, fault, bed.leader(), Random(0)):
                    move_to_and_fro()
                client.await_everyone()
            finally:
                ended.set()
            expect(min(readers) > 0, "a node never answered")
        lose_power_and_machine(bed, client, bed.leader().machine, Random(0))
        must(client, "export", "v", bed.exports / "v", "--shared", "--parts", 3)
        exported = b"".join(path.read_bytes() for path in sorted((bed.exports / "v").glob("part-*")))
        expect(exported == as_text(SHOWN), "the view has changed")

    return play


CASES: dict[str, Scenario] = {
    f"view_leader_{fault.__name__}": keys_move_during(fault)
    for fault in (kill_machine, pause_machine, cut_off)
}

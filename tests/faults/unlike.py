"""Unlike jobs at once, on several tables. Each kind holds other threads, locks and loans of a node."""

import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import Client
from .faults import pause_node, strike
from .inputs import make_keys
from .scenarios import Scenario, expect, expect_table, follower
from .testbed import Testbed

ROUNDS = 3


def rewrite(client: Client, turn: int) -> str:
    """Its updates borrow the sort's memory while they wait for slices."""
    changes = ("rewritten",) * turn
    return str(client.submit("rewritten", ("url", 50, 16 << 20), "local", "-u", changes=changes)["job"])


def flood(client: Client, turn: int) -> str:
    """The new keys flood a range, so its base is served as a slice, less the listed keys."""
    old = ("url", 51, 2 << 20)
    if turn == 0:
        return str(client.submit("flooded", old, "shared")["job"])
    new = ("cdx", 51 + turn, 2 << 20)
    return str(client.merge("flooded", new, "shared", removed=make_keys(old)[turn::3])["job"])


def start_anew(client: Client, turn: int) -> str:
    recipe = ("url", 60 + turn, 4 << 20)
    removed = make_keys(recipe)[::9]
    return str(client.submit("anew", recipe, "shared", "--from-scratch", removed=removed)["job"])


USERS = {"rewritten": rewrite, "flooded": flood, "anew": start_anew}


def at_once(with_pause: bool) -> Scenario:
    def use(bed: Testbed, table: str) -> None:
        client = Client(bed)
        for turn in range(1 + ROUNDS):
            job = USERS[table](client, turn)
            expect(client.job("wait", job, "--mirrored")["code"] == 0, f"job {job} did not commit")
        expect_table(client, table, job)

    def play(bed: Testbed, client: Client) -> None:
        with ThreadPoolExecutor(len(USERS)) as pool:
            users = [pool.submit(use, bed, table) for table in USERS]
            if with_pause:
                time.sleep(6)
                with strike(bed, pause_node, follower(bed), Random(0)):
                    time.sleep(3)
            for user in users:
                user.result()

    return play


CASES = {"unlike_jobs_calm": at_once(False), "unlike_jobs_paused": at_once(True)}

"""A table is backed up and restored beside a seed's users and faults. Then another cluster takes over."""

import itertools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import Client, describe_keys
from .faults import Fault, cut_off, kill_machine, pause_node, strike
from .inputs import USUAL_SHAPES, as_text, make_keys
from .load import Load
from .nemesis import Nemesis
from .record import Event, await_true
from .s3 import BUCKET, Bucket
from .scenarios import Scenario, expect
from .seeded import run_under_load
from .testbed import Testbed

SIZE = 3 << 20
ROUNDS = 6
TABLE, FOLLOWER = "archive", "follower"


class Bystander(Client):
    """A seed's ending lists and removes all tables, but the checker's model has neither of these two."""

    def versions(self, table: str) -> list[int]:
        if table not in (TABLE, FOLLOWER):
            return super().versions(table)
        return [one["version"] for one in self.run("aside", "versions", table, "--json")["json"]["versions"]]

    def rm(self, table: str) -> Event:
        return self.run("aside", "rm", table) if table in (TABLE, FOLLOWER) else super().rm(table)


class Archivist:
    """The only writer of its tables, so it knows their keys. The checker's model is not told of them."""

    def __init__(self, client: Client, seed: int, place: str) -> None:
        self.client, self.place, self.dice = client, place, Random(f"archivist {seed}")
        self.shape = self.dice.choice(("url", "capture", "page", "hot"))
        self.keys: list[bytes] = []
        self.hidden: tuple[bytes, ...] = ()
        self.keys_by_count: dict[int, list[bytes]] = {}
        self.add("submit", SIZE)

    def run(self, *words: object, kill_after_s: float | None = None) -> Event:
        return self.client.run("aside", *words, must_succeed=False, kill_after_s=kill_after_s)

    def insist(self, *words: object) -> None:
        await_true(lambda: not self.run(*words)["code"], f"{words} to succeed")

    def add(self, verb: str, size: int) -> None:
        """Tries until the table has the keys. A try whose fate is unknown is repeated under its id."""
        self.keys = self.keys + (new := make_keys((self.shape, self.dice.getrandbits(48), size)))
        self.keys_by_count[len(self.keys)] = self.keys
        (lines := self.client.bed.root / "archived").write_bytes(as_text(new))
        ids = (f"{len(self.keys)}-{number}" for number in itertools.count())
        request = next(ids)

        def added() -> bool:
            nonlocal request
            done = self.run(verb, TABLE, lines, "--request-id", request)
            request = next(ids) if "committed nothing" in done["errors"] and verb != "append" else request
            return not done["code"]

        await_true(added, f"a {verb} to succeed")
        self.confirmed_keys = len(self.keys)

    def change(self) -> None:
        if self.dice.random() < 0.2:
            prefix = self.dice.choice(self.keys)[:14]
            if prefix.isascii() and prefix.decode().isprintable():
                self.hidden += (prefix,)
                self.insist("takedown", "add", TABLE, f"--prefix={prefix.decode()}")
        self.add(self.dice.choice(("merge", "append")), SIZE // 100)

    def back_up(self, dice: Random) -> None:
        least, limit_s = self.confirmed_keys, dice.uniform(0.05, 1) if dice.random() < 0.3 else None
        options = ["--keep", dice.choice((1, 3, 3)), *["--from-scratch"] * (dice.random() < 0.2)]
        done = self.run("backup", TABLE, self.place, *options, kill_after_s=limit_s)
        self.tally("backups", done)
        if not done["code"] and (listed := self.run("backup", "list", self.place, "--json").get("json")):
            expect(listed["backups"][-1]["keys"] >= least, "a backup succeeded, and is not there")

    def tally(self, what: str, done: Event) -> None:
        outcome = "killed" if done.get("killed") else "failed" if done["code"] else "done"
        self.client.bed.record.add("tally", what=f"{what} {outcome}")

    def is_read(self, read: Event, keys: list[bytes], hidden: tuple[bytes, ...]) -> bool:
        due = describe_keys(as_text(sorted(key for key in keys if not key.startswith(hidden))))
        return due.items() <= read.items()

    def follow(self) -> None:
        self.tally("restores", done := self.run("restore", FOLLOWER, self.place))
        listed = self.run("versions", FOLLOWER, "--json").get("json")
        if done["code"] or not listed:
            return
        last = listed["versions"][-1]
        if not (read := self.run("cat", f"{FOLLOWER}@{last['version']}"))["code"]:
            keys, hidden = self.keys_by_count[last["keys"]], self.hidden
            choices = (hidden[:count] for count in range(len(hidden), -1, -1))
            expect(any(self.is_read(read, keys, some) for some in choices), "the follower has other keys")

    def check_all(self) -> None:
        backups = self.run("backup", "list", self.place, "--json")["json"]["backups"]
        expect(backups[-1]["keys"] == len(self.keys), "the last backup lacks keys")
        for backup in backups:
            done = self.run("restore", TABLE, self.place, "--backup", backup["backup"])
            expect(not done["code"], f"a kept backup is spoilt: {done['errors']}")
            read = self.run("cat", TABLE)
            expect(self.is_read(read, self.keys_by_count[backup["keys"]], self.hidden), "it has other keys")


def seeded(seed: int) -> Scenario:
    """As with plain seeds, every third strikes one machine only, and every fourth ends no process."""

    def play(bed: Testbed, client: Client) -> None:
        client, on_s3 = Bystander(bed), seed % 2 == 1
        if on_s3:
            Bucket(bed.setup.out / "s3")
        archivist = Archivist(client, seed, f"s3://{BUCKET}/out/b" if on_s3 else str(bed.exports / "b"))
        lone = client.must_succeed = seed % 3 == 0
        load = Load(client, seed, list(USUAL_SHAPES), SIZE // 6)

        def repeat(step: Callable[[], None]) -> None:
            while not load.over.wait(0.2):
                step()

        def make_trouble() -> None:
            dice = Random(f"backups {seed}")
            steps = [archivist.change, archivist.follow, *[lambda: archivist.back_up(dice)] * 2]
            with ThreadPoolExecutor(len(steps)) as pool:
                running = [pool.submit(repeat, step) for step in steps]
                try:
                    Nemesis(bed, seed, lone, seed % 4 == 0).run(ROUNDS)
                finally:
                    load.over.set()
                client.await_everyone()
                for user in running:
                    user.result()
            archivist.insist("backup", TABLE, archivist.place)

        run_under_load(load, make_trouble)
        bed.replace_cluster(machines=3 if len(bed.nodes) > 4 else 5)
        client.await_everyone()
        archivist.check_all()

    return play


def damaged(fault: Fault) -> Scenario:
    """A file rots while a machine is at fault. The guards hold, and `--keep` frees the rest."""

    def play(bed: Testbed, client: Client) -> None:
        archivist, dice = Archivist(client, 0, str(place := bed.exports / "b")), Random(0)

        def refused(reason: str, *options: object) -> None:
            done = archivist.run("restore", TABLE, place, *options)
            expect(done["code"] == 1 and reason in done["errors"], f"no {reason}: {done['errors']}")
            read = archivist.run("cat", TABLE)
            expect(archivist.is_read(read, archivist.keys, archivist.hidden), "a refused restore took effect")

        def must(*words: object) -> None:
            done = archivist.run(*words)
            expect(not done["code"], f"{words} failed: {done['errors']}")

        must("backup", TABLE, place)
        archivist.add("append", SIZE // 10)
        client.await_two_copies()
        rotten = max((place / "files").glob("*[13579bdf]-1-*"), key=lambda path: path.stat().st_size)
        rotten.write_bytes(rotten.read_bytes()[::-1])
        with strike(bed, fault, bed.nodes[0], dice):
            refused("--discard-appended")
            refused("was expected", "--discard-appended", "--if-version", 1)
            refused(rotten.name, "--discard-appended", "--from-scratch")
            must("backup", TABLE, place, "--keep", 1)
            expect(not rotten.exists(), "a backup rests on a damaged file")
            must("restore", FOLLOWER, place)
            expect(archivist.is_read(archivist.run("cat", FOLLOWER), archivist.keys, ()), "it has other keys")
        client.await_everyone()
        must("backup", TABLE, place, "--keep", 1, "--from-scratch")
        left = [path.name for path in (place / "files").glob("*[13579bdf]-[12]-*")]
        expect(not left, f"--keep has left {left}")
        bed.replace_cluster(machines=3)
        client.await_everyone()
        archivist.check_all()

    return play


CASES = {f"backup_{seed}": seeded(seed) for seed in range(4600, 4612)}
CLUSTERS = {name: ((4, 4), (6, 3), (5, 5), (7, 7), (8, 4))[turn % 5] for turn, name in enumerate(CASES)}
CASES |= {f"backup_damaged_{fault.__name__}": damaged(fault) for fault in (kill_machine, pause_node, cut_off)}

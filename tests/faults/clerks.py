"""Seeds in which each clerk makes every kind of change to two tables and their view, one after another.

So the tables' contents are known exactly, and each read is held against the changes that it may have met.
"""

import itertools
import json
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from random import Random

from .client import MIRROR_MODES, Client
from .inputs import as_text
from .ledger import (
    Books,
    Entry,
    Hiding,
    Keys,
    Ledger,
    Restored,
    Version,
    find_unexplained,
    was_overtaken,
    without,
)
from .nemesis import Nemesis
from .patrons import HOSTS, Answer, Desk, Patron, host_prefix
from .record import Event, await_true
from .scenarios import Scenario, Unmet, expect
from .seeded import await_intact, await_keepers, lose_power_and_machine
from .testbed import Testbed

SEEDS = range(1, 49)
CLERKS = 3
ROUNDS = 8
FILE_LINES = 2000
GUARD = "--discard-appended"


class Clerk:
    """The first table has repeated lines. The second has none, and takes OutbackCDX's requests."""

    def __init__(self, bed: Testbed, seed: int, number: int) -> None:
        self.bed, self.desk, self.now = bed, Desk(bed), bed.record.now
        self.dice, self.ids = Random(f"clerk {seed} {number}"), itertools.count()
        self.tables, self.view = (f"a{number}", f"b{number}"), f"v{number}"
        self.books: Books = dict.fromkeys(self.tables, Ledger()) | {self.view: Ledger(members=self.tables)}
        self.entries = [Entry(0, 0, self.books, "the start")]
        self.kept: dict[str, list[int]] = {table: [] for table in self.tables}
        self.files: dict[str, dict[str, Keys]] = {table: {} for table in self.tables}
        self.posts: dict[str, list[tuple[str, Keys, float]]] = {table: [] for table in self.tables}
        self.reasons: dict[str, Hiding] = {}
        self.backups: dict[str, dict[int, Keys]] = {table: {} for table in self.tables}
        self.appended_in_backup: dict[tuple[str, int], Restored] = {}
        self.hidden_in_backup: dict[str, list[Hiding]] = {}
        scope = [word for table in self.tables for word in ("--table", table)]
        self.read_token, self.append_token = (
            self.insist("token", "create", "--allow", right, *scope).body.decode().strip()
            for right in ("read", "append")
        )
        self.patron = Patron(self.desk, lambda: self.books, self.read_token)
        self.start, self.what = self.now(), "the first nights"
        for table in self.tables:
            self.night(table)
        self.insist("view", "create", self.view, *self.tables)

    def insist(self, *words: object, text: bytes = b"", unless: Iterable[str] = ()) -> Answer:
        answers = []

        def is_settled() -> bool:
            answers.append(answer := self.desk.command(*words, text=text))
            return answer.status == 0 or any(sign in answer.said for sign in unless)

        await_true(is_settled, f"{words} to succeed")
        return answers[-1]

    def post(self, path: str, lines: Keys, token: str) -> Answer:
        answers, dice = [], Random(self.now())

        def is_settled() -> bool:
            answers.append(self.desk.request(dice.choice(self.bed.nodes), path, token, as_text(lines)))
            return answers[-1].status not in (0, 503)

        await_true(is_settled, f"{path} to be answered")
        return answers[-1]

    def job(self, *words: object, text: bytes = b"", may_fail: bool = False) -> bool:
        """Whether it committed. One that fails, but not for appended lines, is made again."""
        signs = (GUARD, "committed nothing")
        for _ in range(10):
            answer = self.insist(*words, "--request-id", next(self.ids), text=text, unless=signs)
            if answer.status == 0 or GUARD in answer.said or may_fail:
                return answer.status == 0
            is_promised = self.patron.must_succeed and "--shared" in words
            expect(not is_promised, f"{words} failed with one machine at fault: {answer.said}")
            time.sleep(1)
        raise Unmet(f"{words} keeps failing: {answer.said}")

    def fresh(self, count: int) -> Keys:
        def line(host: int, number: int) -> bytes:
            path = f"{self.dice.getrandbits(20):05x}/{number}"
            rest = f"text/html 200 {self.dice.getrandbits(128):032X} - - 1 {number} w.warc"
            return f"{host_prefix(host)}{path} 20240101000000 http://h{host:02}.com/{path} {rest}".encode()

        return [line(self.dice.randrange(HOSTS), next(self.ids)) for _ in range(count)]

    def some_of(self, table: str, count: int) -> Keys:
        keys = self.books[table].now.keys
        return self.dice.sample(keys, min(len(keys), count))

    def new_lines(self, table: str) -> Keys:
        copies = [key for other in self.tables for key in self.some_of(other, 20)]
        count = self.dice.choices((3, 60, 600, 9000), (10, 10, 4, 1))[0]
        return self.fresh(count) + (copies if table == self.tables[0] else [])

    def enter(self, name: str, end: float, ledger: Ledger) -> None:
        self.books = self.books | {name: ledger}
        self.entries.append(Entry(self.start, end, self.books, f"{len(self.entries)}: {self.what}"))

    def listing(self, table: str) -> Event:
        answer = self.insist("versions", table, "--json", unless=["no table"])
        listing: Event = json.loads(answer.body or '{"current": 0, "versions": []}')
        self.kept[table] = [one["version"] for one in listing["versions"]]
        return listing

    def commit(self, table: str, end: float, version: Version, merges: bool = True) -> None:
        ledger = self.books[table]
        version = version._replace(restored=ledger.now.restored) if merges else version
        number = ledger.last + 1
        version = version._replace(keys=sorted(version.keys), replaced=ledger.current)
        versions = ledger.versions | {number: version}
        self.enter(table, end, replace(ledger, versions=versions, current=number, last=number))

    def commit_post(self, table: str, end: float, name: str, lines: Keys) -> None:
        now = self.books[table].now
        self.commit(table, end, Version(now.keys + lines, now.posts | {name}, is_append=True))
        self.posts[table].append((name, lines, self.start))

    def commit_repeats(self, table: str, version: Version) -> None:
        """A request without an id makes a version each time that it gets through."""
        end, current = self.now(), self.listing(table)["current"]
        while self.books[table].current != current and self.books[table].last < current:
            self.commit(table, end, version)
        expect(self.books[table].now.keys == sorted(version.keys), f"{self.what} made no version")

    def options(self) -> list[object]:
        return ["--keep", self.dice.choice((1, 2, 4, 6)), "--mirror", self.dice.choice(MIRROR_MODES)]

    def send(self, table: str, name: str, lines: Keys, ways: int = 1, delay_s: float = 0) -> None:
        """Several ways at once must act as one."""

        def by_http() -> int:
            answer = self.post(f"/v1/tables/{table}/append?request_id={name}", lines, self.append_token)
            expect(answer.status == 200, f"post {name} got {answer}")
            expect(json.loads(answer.body)["added"] == len(lines), f"post {name} got {answer}")
            return int(json.loads(answer.body)["version"])

        def by_command() -> int:
            return self.insist("append", table, "--request-id", name, text=as_text(lines)).status

        time.sleep(delay_s)
        with ThreadPoolExecutor(ways) as pool:
            sent = [pool.submit(self.dice.choice((by_http, by_http, by_command))) for _ in range(ways)]
        versions = {one.result() for one in sent} - {0}
        expect(len(versions) <= 1, f"post {name} was confirmed in versions {versions}")

    def append(self, table: str) -> None:
        name, lines = f"post-{next(self.ids)}", self.new_lines(table)
        self.send(table, name, lines, self.dice.choice((1, 1, 3)))
        self.commit_post(table, self.now(), name, lines)

    def append_again(self, table: str) -> None:
        if recent := [post for post in self.posts[table][-6:] if self.now() - post[2] < 300]:
            name, lines, _ = self.dice.choice(recent)
            answer = self.post(f"/v1/tables/{table}/append?request_id={name}", lines, self.append_token)
            due = 200 if name in self.books[table].now.posts else 409
            expect(answer.status == due, f"the repeat of {name} on {table} got {answer}")

    def post_captures(self, _: str) -> None:
        table = self.tables[1]
        now, lines = self.books[table].now, self.fresh(20) + 2 * self.some_of(table, 5)
        answer = self.post(f"/outback/{table}", lines, self.append_token)
        expect(answer.status == 200, f"a post of captures got {answer}")
        self.commit_repeats(table, Version([*{*now.keys, *lines}], now.posts | {self.what}, is_append=True))

    def delete_captures(self, table: str) -> None:
        now, lines = self.books[table].now, self.some_of(table, 40)
        answer = self.post(f"/outback/{table}/delete", lines, "")
        expect(answer.status == 200, f"a deletion got {answer}")
        left = without(now.keys, [Hiding((), frozenset(lines))])
        self.commit_repeats(table, Version(left, now.posts, is_delete=True))

    def merge(self, table: str) -> None:
        now, lines, words = self.books[table].now, self.new_lines(table), self.options()
        gone = Hiding()
        if self.dice.random() < 0.5:
            gone = Hiding((), frozenset(self.some_of(table, self.dice.choice((5, 1200))) + self.fresh(1)))
            (path := self.bed.root / f"removed-{table}").write_bytes(as_text(list(gone.keys)))
            words += ["--remove", path]
        elif self.dice.random() < 0.4:
            gone = Hiding((host_prefix(self.dice.randrange(HOSTS)).encode(),))
            words += ["--remove-prefix", gone.prefixes[0].decode()]
        expect(self.job("merge", table, "--allow-empty", *words, text=as_text(lines)), "a merge was refused")
        self.commit(table, self.now(), Version(without(now.keys + lines, [gone]), now.posts))

    def guarded(
        self, table: str, change: Callable[[list[str]], Callable[[float], None] | None], drops_restored: bool
    ) -> None:
        """`change` gives what enters it, or None if it was refused. A rival append must outlive it."""
        has_posts, luck = bool(self.books[table].now.posts) or drops_restored, self.dice.random()
        if luck < 0.6 or has_posts:
            discards = luck < (0.6 if has_posts else 0.2)
            enter = change([GUARD] * discards)
            expect(bool(enter) == (discards or not has_posts), f"{self.what} misjudged the appended lines")
            if enter:
                enter(self.now())
            return
        name, lines = f"post-{next(self.ids)}", self.fresh(30)
        lead_s = self.dice.uniform(-0.1, 0.1)
        with ThreadPoolExecutor(1) as pool:
            sent = pool.submit(self.send, table, name, lines, delay_s=max(0, -lead_s))
            time.sleep(max(0, lead_s))
            enter = change([])
        sent.result()
        end = self.now()
        if enter:
            enter(end)
        self.bed.record.add("tally", what=f"rival appends that came {'second' if enter else 'first'}")
        self.commit_post(table, end, name, lines)

    def night(self, table: str) -> None:
        """Files are added or rewritten, so the job reuses files or hashes, or compares keys."""
        files, folder = self.files[table], self.bed.exports / f"input-{table}"
        folder.mkdir(exist_ok=True)
        names = [f"{node.name}.0" for node in self.bed.nodes]
        new = {name: self.fresh(FILE_LINES) for name in names if name not in files}
        if (luck := self.dice.random()) < 0.5:
            new[f"{self.dice.choice(self.bed.nodes).name}.{next(self.ids)}"] = self.fresh(100)
        elif luck < 0.8 and files:
            new = {name: lines[3:] + self.fresh(3) for name, lines in files.items()}
        for name, lines in new.items():
            (folder / name).write_bytes(as_text(lines))
        files |= new
        nodes = ",".join(node.name for node in self.bed.nodes)
        shared: list[object] = ["--shared", folder / "*"]
        local: list[object] = ["--local", folder / "{node}.*", "--nodes", nodes, "--patience", "15s"]
        uploaded: list[object] = [*sorted(folder.iterdir())]
        source = self.dice.choice((shared, uploaded, local))
        options = self.options()

        def change(guard: list[str]) -> Callable[[float], None] | None:
            words = ["submit", table, "--undo-removals", *options, *guard]
            # A job on local input may fail for a node that is away.
            is_done = source is local and self.job(*words, *local, may_fail=True)
            if not is_done and not self.job(*words, *(shared if source is local else source)):
                return None
            takedowns = self.own_takedowns(table)
            keys = without([*itertools.chain(*files.values())], takedowns.values())
            return lambda end: self.commit(table, end, Version(keys), merges=False)

        self.guarded(table, change, self.books[table].now.restored is not None)

    def roll_back(self, table: str) -> None:
        ledger = self.books[table]
        named = self.dice.choice((0, self.dice.choice(self.kept_now(table))))
        target = named or ledger.now.replaced
        words = [named] * bool(named) + [GUARD] * (self.dice.random() < 0.5)
        answer = self.desk.command("rollback", table, *words)
        end = self.now()
        if self.listing(table)["current"] == target:
            is_safe = GUARD in words or ledger.now.posts <= ledger.versions[target].posts
            expect(is_safe, f"a rollback from {ledger.current} to {target} lost appended lines")
            self.enter(table, self.now() if answer.status else end, replace(ledger, current=target))
        expect(answer.status or self.books[table].current == target, f"{table} did not go back to {target}")

    def remove(self, table: str) -> None:
        self.insist("rm", table, unless=["no table"])
        self.enter(table, self.now(), replace(self.books[table], versions={}, current=0))

    def learn_takedowns(self, name: str, end: float | None) -> set[Hiding]:
        answer = self.insist("takedown", "list", name, "--json", unless=["no table"])
        listed = json.loads(answer.body)["takedowns"] if answer.body else []
        active = {int(one["id"]): self.reasons[one["reason"]] for one in listed if one["state"] == "active"}
        for number in sorted(active.keys() ^ self.books[name].takedowns.keys()):
            takedowns = dict(self.books[name].takedowns)
            if takedowns.pop(number, None) is None:
                takedowns[number] = active[number]
            self.enter(name, end or self.now(), replace(self.books[name], takedowns=takedowns))
        return set(active.values())

    def own_takedowns(self, name: str) -> dict[int, Hiding]:
        """A table has its view's too, but cannot lift those, and a submit keeps their keys."""
        foreign = [] if name == self.view else [*map(id, self.books[self.view].takedowns.values())]
        return {number: one for number, one in self.books[name].takedowns.items() if id(one) not in foreign}

    def take_down(self, table: str) -> None:
        name, host = self.dice.choice((table, table, self.view)), self.dice.randrange(HOSTS)
        before = self.books[name].takedowns
        reached = (name, *self.tables) if name == self.view else (name,)
        own = list(self.own_takedowns(name))
        if self.dice.random() < len(own) / 3:
            lifted = self.dice.choice(own)
            self.insist("takedown", "lift", name, lifted)
            end = self.now()
            for one in reached:
                self.learn_takedowns(one, end)
            expect(self.books[name].takedowns.keys() == before.keys() - {lifted}, "a wrong lift")
            return
        hiding = Hiding((host_prefix(host).encode(),))
        words = self.dice.choice((["--prefix", host_prefix(host)], ["--url", f"*.h{host:02}.com"]))
        if self.dice.random() < 0.4:
            hiding = Hiding((), frozenset(self.some_of(table, self.dice.choice((5, 1500))) + self.fresh(1)))
            (path := self.bed.root / f"hidden-{table}").write_bytes(as_text(list(hiding.keys)))
            words = ["--keys", str(path)]
        self.reasons[reason := f"reason {next(self.ids)}"] = hiding
        failed = self.desk.command("takedown", "add", name, *words, "--reason", reason).status
        end = self.now()
        for one in reached:
            listed = self.learn_takedowns(one, None if failed else end)
            expect(failed or hiding in listed, f"{one} lacks the takedown of {name}")
        after = list(self.books[name].takedowns.values())
        expect(after == [*before.values(), hiding] or failed and after == [*before.values()], "a wrong add")

    def back_up(self, table: str) -> None:
        place = self.bed.exports / f"backup-{table}"
        self.insist("backup", table, place, "--keep", 3)
        listed = json.loads(self.insist("backup", "list", place, "--json").body)["backups"]
        known = self.backups[table] | {listed[-1]["backup"]: self.books[table].now.keys}
        self.backups[table] = {one["backup"]: known[one["backup"]] for one in listed}
        now, number = self.books[table].now, listed[-1]["backup"]
        if posts := now.posts or (now.restored.posts if now.restored else None):
            self.appended_in_backup[table, number] = Restored(table, number, posts)
        self.hidden_in_backup[table] = list(self.books[table].takedowns.values())

    def restore(self, table: str) -> None:
        source = self.dice.choice((table, self.tables[1]))
        if not self.backups[source]:
            return
        number, keys = self.dice.choice(list(self.backups[source].items()))
        held, appended = self.books[table].now.restored, self.appended_in_backup.get((source, number))
        own = set(self.books[table].takedowns.values())
        words = ["restore", table, self.bed.exports / f"backup-{source}", "--backup", number, "--allow-empty"]

        def change(guard: list[str]) -> Callable[[float], None] | None:
            is_done = self.job(*words, *guard)
            hidings, due = self.learn_takedowns(table, self.now()), own | set(self.hidden_in_backup[source])
            expect(hidings == due if is_done else own <= hidings <= due, "a restore left other takedowns")
            version = Version(keys, restored=appended)
            return (lambda end: self.commit(table, end, version, merges=False)) if is_done else None

        self.guarded(table, change, held is not None and not held.yields_to(appended, source, number))

    def step(self) -> None:
        table = self.dice.choice(self.tables)
        steps = 2 * [self.append, self.night, self.restore] + [self.append_again, self.post_captures]
        if self.books[table].current:
            steps += 2 * [self.append, self.merge, self.roll_back, self.take_down, self.back_up]
            steps += [self.delete_captures, self.take_down] + [self.remove] * (self.dice.random() < 0.5)
        step = self.dice.choice(steps)
        self.start, self.what = self.now(), f"{step.__name__} {table} {next(self.ids)}"
        self.bed.record.add("tally", what=f"clerks' {step.__name__}", step=self.what)
        before = self.books[table]
        step(table)
        self.review(table, before)

    def review(self, table: str, before: Ledger) -> None:
        listing, ledger = self.listing(table), self.books[table]
        expect(listing["current"] == ledger.current, f"after {self.what}, another is current: {listing}")
        if not ledger.current:
            return
        for one in listing["versions"]:
            keys = len(ledger.versions[one["version"]].keys)
            expect(one["keys"] == keys, f"after {self.what}, a version of {keys} keys is listed as {one}")
        is_next = ledger.current > max(before.versions, default=ledger.current)
        now, last = ledger.now, ledger.versions.get(ledger.now.replaced, Version([]))
        joins_job = (now.is_append or now.is_delete) and not (last.is_append or last.is_delete)
        if is_next and not (now.is_append and last.is_append) and (listing["keep"] > 1 or joins_job):
            expect(ledger.now.replaced in (0, *self.kept[table]), f"{self.what} dropped the version before")
        names = [f"{table}@{self.dice.choice(self.kept[table])}" for _ in range(2)]
        self.patron.diff(self.dice, names[0], f"{table}@{ledger.current}")
        self.patron.cat(self.dice.choice((table, names[1])))
        has_view = all(self.books[member].current for member in self.tables)
        if self.dice.random() < 0.3:
            self.patron.leaf(self.dice, self.dice.choice((table, self.view if has_view else table)))

    def judge(self) -> None:
        for table in self.tables:
            expect(self.listing(table)["current"] == self.books[table].current, f"{table} has changed")
            for number in self.kept[table]:
                is_read = self.patron.cat(f"{table}@{number}")
                expect(is_read or number not in self.kept_now(table), f"{table}@{number} cannot be read")
        for name, ledger in self.books.items():
            self.learn_takedowns(name, None)
            expect(self.books[name].takedowns == ledger.takedowns, f"the takedowns of {name} have changed")
        self.bed.record.add("clerk", changes=len(self.entries), reads=len(self.patron.reads))
        expect(not (wrong := find_unexplained(self.entries, self.patron.reads)), wrong)
        for read, names in self.patron.overtaken:
            expect(was_overtaken(self.entries, read, names), f"nothing excuses {read.what} at {read.start}")

    def kept_now(self, table: str) -> list[int]:
        self.listing(table)
        return self.kept[table]


def at_work(clerks: list[Clerk], seed: str, trouble: Callable[[], object]) -> None:
    over = threading.Event()

    def repeat(number: int, gap_s: float, step: Callable[[Random], object]) -> None:
        dice = Random(f"{seed} {number}")
        try:
            while not over.wait(2 * gap_s * dice.random()):
                step(dice)
        finally:
            over.set()

    def users_of(clerk: Clerk) -> list[tuple[float, Callable[[Random], object]]]:
        def look_up(dice: Random) -> None:
            clerk.patron.look_up(dice, dice.choice(clerk.bed.nodes))

        return [(0.1, lambda _: clerk.step()), (1, clerk.patron.read_much), *3 * [(0.1, look_up)]]

    users = [user for clerk in clerks for user in users_of(clerk)]
    with ThreadPoolExecutor(len(users)) as pool:
        running = [pool.submit(repeat, number, *user) for number, user in enumerate(users)]
        try:
            trouble()
        finally:
            over.set()
    for user in running:
        user.result()


def clerked(seed: int) -> Scenario:
    """As with plain seeds, every third strikes one machine only, and every fourth ends no process."""

    def play(bed: Testbed, client: Client) -> None:
        clerks, lone = [Clerk(bed, seed, number) for number in range(CLERKS)], seed % 3 == 0

        def strike() -> None:
            Nemesis(bed, seed, lone, seed % 4 == 0).run(ROUNDS)
            client.await_everyone()

        def lose_all() -> None:
            time.sleep(2)
            lose_power_and_machine(bed, client, bed.leader().machine, Random(seed))
            time.sleep(5)

        for clerk in clerks:
            clerk.patron.must_succeed = lone
        at_work(clerks, f"faults {seed}", strike)
        client.await_two_copies()
        for clerk in clerks:
            clerk.patron.must_succeed = False
            for table in clerk.tables:
                for number in clerk.kept_now(table):
                    await_intact(client, f"{table}@{number}")
        await_keepers(bed, client)
        client.await_two_copies()
        at_work(clerks, f"blackout {seed}", lose_all)
        for clerk in clerks:
            clerk.judge()

    return play


CASES: dict[str, Scenario] = {f"clerks_{seed:02}": clerked(seed) for seed in SEEDS}
CLUSTERS = {f"clerks_{seed:02}": ((4, 4), (5, 5), (8, 4), (7, 7), (6, 6))[seed % 5] for seed in SEEDS}

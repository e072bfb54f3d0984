"""Seeds in which crawlers append, readers use every route, and an operator changes the same tables.

Each post has lines under every host, so it spans ranges. A read is recorded as *sightings*: whether it gave
a post's lines of one host. They are judged at the end, against the posts, the changes and each other.
"""

import contextlib
import http.client
import itertools
import json
import math
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from random import Random
from typing import NamedTuple
from urllib.parse import urlencode

from . import faults
from .client import Client
from .other_reads import connect
from .record import await_true
from .scenarios import Scenario, expect
from .seeded import await_keepers, lose_power_and_machine
from .testbed import Node, Testbed

SEEDS = range(1, 49)
RESTORING_SEEDS = SEEDS[40:]  # in which a keeper goes back in time
HOSTS = "amz"
HIDDEN_HOST = "m"  # in `live`, from time to time
TABLES = ("live", "outback", "brief")  # the view has the first two, and the last is often emptied
FAULTS = [*faults.PASSING, *faults.WIDE, faults.starve, faults.drain_node, *2 * [faults.empty_disk]]


@dataclass
class Change:
    """It took effect between these times. One that has no end may have, or may yet."""

    start: float
    end: float = math.inf


@dataclass
class Post(Change):
    table: str = ""
    lines: int = 1  # under each host
    padding: int = 0


class Sighting(NamedTuple):
    start: float
    end: float
    host: str
    is_there: bool
    how: str


def lines_of(number: int, post: Post, host: str) -> list[str]:
    paths = (f"{number:06}/{line:04}" for line in range(post.lines))
    rest = f"text/html 200 DIGEST - - 1 {number} {'w' * post.padding}.warc"
    return [f"com,{host})/{path} 20240101000000 http://{host}.com/{path} {rest}" for path in paths]


def text_of(number: int, post: Post) -> str:
    return "".join(f"{line}\n" for host in HOSTS for line in lines_of(number, post, host))


def find_wrong(
    post: Post, sightings: list[Sighting], wipes: list[Change], takedowns: list[tuple[Change, Change]]
) -> Sighting | None:
    there_by = min([post.end, *(one.end for one in sightings if one.is_there)])
    gone_by = min((wipe.end for wipe in wipes if wipe.start > there_by), default=math.inf)
    for one in sorted(sightings):
        hiding = takedowns if one.host == HIDDEN_HOST else []
        if one.is_there:
            is_hidden = any(add.end < one.start and one.end < lift.start for add, lift in hiding)
            if is_hidden or gone_by < one.start:
                return one
        elif there_by <= one.start:
            if any(post.start < wipe.end and wipe.start < one.end for wipe in wipes):
                gone_by = min(gone_by, one.end)
            elif not any(add.start < one.end and one.start < lift.end for add, lift in hiding):
                return one
    return None


class Crawl:
    def __init__(self, bed: Testbed) -> None:
        self.bed, self.now = bed, bed.record.now
        self.over = threading.Event()
        self.numbers = itertools.count()
        self.posts: dict[int, Post] = {}
        self.confirmed: list[int] = []
        self.sightings: dict[int, list[Sighting]] = defaultdict(list)
        self.wipes: list[Change] = []
        self.takedowns: list[tuple[Change, Change]] = []
        self.counts: Counter[str] = Counter()
        self.connections = threading.local()

    def command(self, *words: object, text: str = "") -> "subprocess.CompletedProcess[str]":
        arguments = [str(word) for word in (self.bed.setup.binary, *words, "--cluster", self.bed.file)]
        start = self.now()
        done = subprocess.run(arguments, input=text, capture_output=True, text=True, timeout=240, check=False)
        answer = {"status": done.returncode, "said": done.stderr}
        self.bed.record.add("command", start=start, asked=arguments[1:-2], **answer)
        self.counts[f"{words[0]} exits {done.returncode}"] += 1
        expect(done.returncode in (0, 1), f"{words} ended with {done.returncode}: {done.stderr}")
        return done

    def insist(self, *words: object, text: str = "") -> None:
        await_true(lambda: self.command(*words, text=text).returncode == 0, f"{words} to succeed")

    def call(self, node: Node, path: str, body: str | None = None) -> tuple[int, str]:
        """The status is 0 if no whole answer came."""
        if node.name not in (held := vars(self.connections)):
            held[node.name] = connect(self.bed, node, 5)
        connection, headers = held[node.name]
        try:
            connection.request("GET" if body is None else "POST", path, body, headers)
            text = (response := connection.getresponse()).read().decode()
        except (OSError, http.client.HTTPException):
            connection.close()
            time.sleep(0.1)
            return 0, ""
        allowed = (200, 503, 404 if body is None else 409) if "/brief" in path else (200, 503)
        expect(response.status in allowed, f"{path} got {response.status} from {node.name}: {text}")
        return response.status, text

    def begin_post(self, table: str, lines: int, padding: int = 0) -> tuple[int, str]:
        self.posts[number := next(self.numbers)] = Post(self.now(), math.inf, table, lines, padding)
        return number, text_of(number, self.posts[number])

    def confirm(self, number: int) -> None:
        self.posts[number].end = self.now()
        self.confirmed.append(number)

    def write(self, dice: Random, table: str) -> None:
        """Some posts are too large for a group. Under /outback, one may be repeated without an id."""
        number, text = self.begin_post(table, *dice.choices(((2, 0), (8, 4000), (8, 50000)), (96, 3, 1))[0])
        way = "outback" if table == "outback" else dice.choice(("id", "id", "no id", "command"))
        path = f"/v1/tables/{table}/append" + ("" if way == "no id" else f"?request_id={number}")
        while not self.over.is_set():
            if way == "command":
                done = self.command("append", table, "--request-id", number, text=text)
                status = 409 if "discarded" in done.stderr else 503 if done.returncode else 200
            else:
                node = dice.choice(self.bed.nodes)
                status = self.call(node, "/outback/outback" if way == "outback" else path, text)[0]
            if is_done := status in (200, 409):
                self.confirm(number)
            if status == 409:  # so a wipe must explain it, and no later read may give it
                self.sightings[number].append(Sighting(self.now(), self.now(), "a", False, "its repeat"))
            if is_done or way == "no id":
                return self.look_up(dice, dice.choice(self.bed.nodes), number)
            self.counts["repeated posts"] += 1

    def look_up(self, dice: Random, node: Node, number: int | None = None) -> None:
        if number is None:
            number = dice.choice((self.confirmed[-1], dice.choice(self.confirmed), max(self.posts.copy())))
        post, host = self.posts[number], dice.choice(HOSTS)
        name = "all" if post.table != "brief" and dice.random() < 0.3 else post.table
        by_url = urlencode({"url": f"{host}.com/{number:06}/*"})
        keys = f"/v1/tables/{name}/keys?prefix=com,{host})/{number:06}/"
        path = dice.choice((keys, f"/v1/tables/{name}/cdx?{by_url}", f"/outback/{name}?{by_url}"))
        start = self.now()
        status, text = self.call(node, path)
        self.counts[f"look-ups with {status}"] += 1
        if status in (200, 404):
            lines = text.splitlines() if status == 200 else []
            expect(lines in ([], lines_of(number, post, host)), f"{path} gave {text[:600]}")
            self.sightings[number].append(Sighting(start, self.now(), host, bool(lines), node.name + path))

    def read_whole(self, name: str) -> bool:
        start, done, end = self.now(), self.command("cat", name), self.now()
        if done.returncode != 0 and not (name == "brief" and "no table" in done.stderr):
            return False
        lines = done.stdout.splitlines()
        expect(lines == sorted(lines), f"{name} is out of order")
        groups = itertools.groupby(lines, lambda line: (int(line[7:13]), line[4]))
        found = {number_and_host: list(group) for number_and_host, group in groups}
        for number, post in self.posts.copy().items():
            if post.table not in (TABLES[:2] if name == "all" else [name]):
                continue
            hosts = "".join(host for host in HOSTS if (number, host) in found)
            may_hide = post.table == "live" or name == "all"
            expect(hosts in ("", HOSTS) or may_hide and hosts == "az", f"{name} has a part of post {number}")
            for host in hosts:
                expect(found.pop((number, host)) == lines_of(number, post, host), f"post {number} is wrong")
            for host in HOSTS:
                self.sightings[number].append(Sighting(start, end, host, host in hosts, f"cat/{name}"))
        expect(not found, f"{name} has lines that were not sent to it: {list(found)[:5]}")
        return True

    def read(self, dice: Random) -> None:
        self.read_whole(dice.choice((*TABLES, "all")))

    def tend(self, dice: Random) -> None:
        """None of this may lose an appended line."""
        number, text = self.begin_post("live", 50)
        if self.command("merge", "live", "--keep", dice.choice((1, 2, 3)), text=text).returncode == 0:
            self.confirm(number)
        expect(self.command("submit", "live", text="x\n").returncode == 1, "a submit replaced appended lines")
        self.command("merge", "outback", "--remove-prefix", "nothing")
        self.command("rollback", "outback")

    def hide(self, dice: Random) -> None:
        def in_force() -> list[int] | None:
            listing = json.loads(self.command("takedown", "list", "live", "--json").stdout or "null")
            return listing and [one["id"] for one in listing["takedowns"] if not one.get("lifted_unix_ms")]

        def lift_all() -> bool:
            for takedown in (left := in_force()) or ():
                self.command("takedown", "lift", "live", takedown)
            return left == []

        self.takedowns.append((add := Change(self.now()), lift := Change(math.inf)))
        if self.command("takedown", "add", "live", "--url", f"*.{HIDDEN_HOST}.com").returncode == 0:
            add.end = self.now()
        time.sleep(dice.random())
        lift.start = self.now()
        await_true(lift_all, "the takedown to be lifted", 0)
        lift.end = self.now()

    def wipe(self, dice: Random) -> None:
        """A command that fails may have taken effect, so one of them must succeed."""
        ways = (["rm"], ["submit", "--discard-appended", "--allow-empty"])
        self.wipes.append(wipe := Change(self.now()))
        await_true(lambda: self.command(*dice.choice(ways), "brief").returncode == 0, "a table to be emptied")
        wipe.end = self.now()

    def statuses(self, path: str, token: str = "") -> set[int]:
        """Of all nodes that answer. An empty answer counts as 204."""
        found = set()
        for node in self.bed.nodes:
            connection, headers = connect(self.bed, node, 1)
            headers = {"Authorization": f"Bearer {token}"} if token else headers
            with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
                connection.request("GET", path, headers=headers)
                response = connection.getresponse()
                found.add(response.status if response.read() else 204)
        return found

    def undo(self, dice: Random) -> None:
        key, path = dice.random(), "/v1/tables/undone/keys?prefix="
        self.insist("submit", "undone", "--mirror", "before-commit", text="first\n")
        if self.command("append", "undone", text=f"{key}\n").returncode == 0:
            expect(self.statuses(f"{path}{key}") <= {200, 503}, "an append is unseen")
            if self.command("rollback", "undone", "--discard-appended").returncode == 0:
                expect(self.statuses(f"{path}{key}") <= {204, 503}, "a rollback is unseen")
        await_true(lambda: "no table" in self.command("rm", "undone").stderr, "a table to go", 0)

    def revoke(self, dice: Random) -> None:
        name, path = dice.random(), "/v1/tables/live/keys?limit=1"
        if token := self.command("token", "create", "--allow", "read", "--name", name).stdout.strip():
            self.statuses(path, token)
            if self.command("token", "revoke", name).returncode == 0:
                expect(self.statuses(path, token) <= {401, 503}, "a revoked token was accepted")

    def repeat(self, seed: str, gap_s: float, step: Callable[..., object], *arguments: object) -> None:
        dice = Random(seed)
        try:
            while not self.over.wait(2 * gap_s * dice.random()):
                step(dice, *arguments)
        finally:
            self.over.set()

    def await_progress(self) -> None:
        due = len(self.confirmed) + 12
        await_true(lambda: self.over.is_set() or len(self.confirmed) >= due, "appends to go on")

    def set_up(self) -> None:
        for table, verb, lines in (("live", "submit", 3000), *((table, "append", 2) for table in TABLES)):
            number, text = self.begin_post(table, lines)
            self.insist(verb, table, "--request-id", number, text=text)
            self.confirm(number)
        self.insist("view", "create", "all", *TABLES[:2])

    def judge(self) -> None:
        for number, post in self.posts.items():
            self.bed.record.add("post", number=number, post=asdict(post))
        for number, post in self.posts.items():
            seen = self.sightings[number]
            in_table = [one for one in seen if "/all" not in one.how]
            wipes = self.wipes if post.table == "brief" else []
            if post.table == "live":
                wrong = find_wrong(post, seen, [], self.takedowns)
            else:
                in_view = [one for one in seen if "/all" in one.how or one.host != HIDDEN_HOST]
                wrong = find_wrong(post, in_table, wipes, [])
                wrong = wrong or find_wrong(post, in_view, wipes, self.takedowns)
            expect(not wrong, f"nothing explains {wrong} of number {number}, {post}")
        self.counts["confirmed posts"] = len(self.confirmed)
        self.bed.record.add("crawl", counts=self.counts)


def crawled(seed: int) -> Scenario:
    def strike_in_turn(bed: Testbed, client: Client, crawl: Crawl) -> None:
        dice = Random(seed)
        chosen, restored = dice.sample(FAULTS, 6), bed.keepers[seed % len(bed.keepers)]
        if seed in RESTORING_SEEDS:
            faults.back_up(bed, restored.machine)
            chosen[1::2] = faults.RESTORING
        for fault in chosen:
            crawl.await_progress()
            if crawl.over.is_set():
                return
            victim = dice.choice((bed.leader(), dice.choice(bed.nodes)))
            with faults.strike(bed, fault, restored if fault in faults.RESTORING else victim, dice):
                time.sleep(dice.choice((1, 3, 8)))
            client.await_everyone()
            await_keepers(bed, client)
            client.await_two_copies()
        crawl.await_progress()

    def play(bed: Testbed, client: Client) -> None:
        crawl = Crawl(bed)
        crawl.set_up()
        steps: list[tuple] = [(0.05, crawl.write, table) for table in (*TABLES, *TABLES, "live", "live")]
        steps += [(0.02, crawl.look_up, node) for node in bed.nodes]
        steps += [(0.7, crawl.read), (2, crawl.tend), (1, crawl.hide), (3, crawl.wipe)]
        steps += [(1, crawl.undo), (1, crawl.revoke)]
        with ThreadPoolExecutor(len(steps)) as pool:
            users = [pool.submit(crawl.repeat, f"{seed} {at}", *step) for at, step in enumerate(steps)]
            try:
                strike_in_turn(bed, client, crawl)
            finally:
                crawl.over.set()
                for user in users:
                    user.result()
        lose_power_and_machine(bed, client, bed.leader().machine, Random(seed))
        await_true(lambda: all(map(crawl.read_whole, TABLES)), "a last read of each table")
        crawl.judge()

    return play


CASES: dict[str, Scenario] = {f"crawled_{seed:02}": crawled(seed) for seed in SEEDS}
CLUSTERS = {f"crawled_{seed:02}": ((4, 4), (5, 5), (3, 3), (7, 7))[seed % 4] for seed in SEEDS}

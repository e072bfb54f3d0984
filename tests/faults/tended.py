"""A seed's users and faults, with an operator who takes keys down and repeats requests between nights."""

import functools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import INPUT_KINDS, Client
from .faults import LATENESS, roll_pauses
from .inputs import USUAL_SHAPES, Recipe, make_keys
from .load import PREFIXES, USUAL_CHANGES, Load
from .nemesis import Nemesis
from .other_reads import export, fetch
from .record import Event
from .scenarios import Scenario
from .seeded import HOSTILE_SHAPES, run_under_load
from .testbed import Testbed

TABLE = "tended"
SIZE = 1 << 20
ROUNDS = 6


class Operator:
    """Does one thing at a time, and so knows which takedowns each job must apply."""

    def __init__(self, load: Load, kind: str) -> None:
        self.load = load
        self.client = load.client
        self.kind = kind
        self.dice = Random(f"operator {load.seed}")
        self.recipe: Recipe = ("url", self.dice.getrandbits(48), SIZE)
        self.changes: tuple[str, ...] = ()
        self.in_force: list[Event] = []
        self.requests: list[Recipe] = []
        # A command that failed may yet have its effect.
        self.in_doubt = False
        self.client.submit(TABLE, self.recipe, "shared")

    def take_down(self) -> None:
        prefixes = self.dice.sample(PREFIXES, self.dice.randrange(3))
        keys = self.dice.sample(make_keys(self.recipe), self.dice.choice((1, 300)))
        done = self.client.take_down(TABLE, prefixes, [key for key in keys if len(key) < 1000] + [b"absent"])
        self.in_force += [{name: done.get(name) for name in ("id", "words", "removed")}]
        self.in_doubt = done["code"] != 0

    def lift(self) -> None:
        if self.in_force:
            lifted = self.in_force.pop(self.dice.randrange(len(self.in_force)))
            self.in_doubt = self.client.takedown("lift", TABLE, lifted["id"])["code"] != 0

    def night(self, change: str = "") -> None:
        self.changes += (change or self.dice.choice((*USUAL_CHANGES, *("appended", "unchanged") * 10)),)
        options: list[object] = ["--mirror", "before-commit"] * self.dice.randrange(2)
        fields: Event = {"changes": self.changes, "takedowns": [*self.in_force]}
        job = self.load.run_job(TABLE, self.recipe, self.kind, options, self.dice, False, **fields)
        self.load.await_verdict(job)

    def merge(self) -> None:
        recipe = ("url", self.dice.getrandbits(48), SIZE // 50)
        if job := self.request(recipe)["job"]:
            self.requests.append(recipe)
            self.load.await_verdict(job)

    def request(self, recipe: Recipe, *options: object, verb: str = "merge") -> Event:
        fields: Event = {"verb": verb, "takedowns": [*self.in_force], "must_succeed": False}
        return self.client.submit(TABLE, recipe, "shared", "--request-id", recipe[1], *options, **fields)

    def ask_again(self) -> None:
        """The same request, and then another under its id."""
        if self.requests:
            self.request(recipe := self.dice.choice(self.requests))
            options = self.dice.choice(("", "-u", "--remove-prefix x", "--keep 3")).split()
            self.request(recipe, *options, verb="merge" if options else "submit")

    def undo(self) -> None:
        if self.in_force and self.dice.random() < 0.3:
            self.client.rm(TABLE)
        else:
            self.client.rollback(TABLE)

    def run(self) -> None:
        actions: list[Callable[[], None]] = [self.take_down, self.lift, self.night]
        actions += [*actions, self.merge, self.ask_again, self.undo]
        while not self.load.over.is_set() and not self.in_doubt:
            self.dice.choice(actions)()
            self.client.cat(TABLE)


def reader(load: Load) -> None:
    client, dice = load.client, Random(f"visitor {load.seed}")
    while not load.over.wait(dice.uniform(0, 0.3)):
        version = Random(dice.random()).choice([None, *client.versions(TABLE)])
        way, node = dice.random(), dice.choice(client.bed.nodes)
        if way < 0.2:
            export(client, TABLE, version)
        elif way < 0.5:
            fetch(client, node, TABLE, version, [])
        elif way < 0.7:
            client.takedown("list", TABLE, "--json")
        else:
            client.cat(TABLE, *dice.choice(((), ("--prefix", "com,host1"))), version=version)


def play_with(load: Load, make_trouble: Callable[[], None]) -> None:
    operator = Operator(load, INPUT_KINDS[load.seed // 4 % len(INPUT_KINDS)])

    def trouble_among_users() -> None:
        with ThreadPoolExecutor(2) as pool:
            running = [pool.submit(operator.run), pool.submit(reader, load)]
            try:
                make_trouble()
            finally:
                load.over.set()
            load.client.await_everyone()
            for user in running:
                user.result()

    run_under_load(load, trouble_among_users, [TABLE])
    load.client.takedown("list", TABLE, "--json")
    operator.ask_again()


def seeded(seed: int) -> Scenario:
    """Every third strikes one machine only. Every second ends no process, but makes nodes late as well."""

    def play(bed: Testbed, client: Client) -> None:
        lone, gentle = seed % 3 == 0, seed % 2 == 0
        client.must_succeed = lone
        nemesis = Nemesis(bed, seed, lone, gentle)
        nemesis.faults += [one for one in LATENESS if gentle and not (lone and one is roll_pauses)]
        load = Load(client, seed, [*USUAL_SHAPES, *HOSTILE_SHAPES * gentle], SIZE)
        play_with(load, lambda: nemesis.run(ROUNDS))

    return play


def calm(bed: Testbed, client: Client) -> None:
    """Each step where a mistake would show, with no fault."""
    for seed, kind in enumerate(INPUT_KINDS):
        one = Operator(Load(client, seed, [], SIZE), kind)
        # Such a night reuses files, whose keys a takedown may have dropped.
        night = functools.partial(one.night, "appended")
        actions: list[Callable[[], None]] = [night, one.take_down, night, one.lift, night, one.take_down]
        actions += [one.merge, one.lift, one.ask_again, one.take_down, one.undo, night, one.lift]
        for action in actions:
            action()
            client.cat(TABLE)


CASES = {"tended_calm": calm} | {f"tended_{seed}": seeded(seed) for seed in range(7300, 7332)}
CLUSTERS = {name: ((4, 4), (6, 3), (5, 5), (7, 7), (8, 4))[turn % 5] for turn, name in enumerate(CASES)}

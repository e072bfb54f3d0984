"""Faults on tables that are stored with a word model, or with packed tails. Each case requires that form."""

import contextlib
import time
from random import Random

from .audited import Audit
from .client import Client
from .faults import (
    Fault,
    cut_off,
    empty_disk,
    kill_node,
    pause_machine,
    power_loss,
    power_loss_everywhere,
    reset_connections,
    strike,
)
from .inputs import make_keys
from .moving import struck_in_mid_move
from .nemesis import COMMIT, caught_at
from .other_reads import export, fetch
from .record import await_true
from .scenarios import Scenario, expect, expect_table, follower
from .seeded import await_intact, await_repair, lose_power_and_machine
from .stored_model import form_of, model_of
from .testbed import Testbed

FORMS = {"page": "a word model", "capture": "packed tails"}
SIZES = {"page": 6 << 20, "capture": 12 << 20}
PART_BYTES = 700_000


def expect_form(bed: Testbed, shape: str) -> None:
    forms = set()
    for path in (path for node in bed.nodes for path in node.disk.files() if path.name.startswith("segment")):
        with contextlib.suppress(FileNotFoundError):
            forms.add(form_of(path.read_bytes()))
    expect(FORMS[shape] in forms, f"the segments have {forms}")


def commit(bed: Testbed, client: Client, shape: str, mirror: str) -> str:
    options = "--mirror", mirror, "--part-size", PART_BYTES
    job: str = client.submit("t", (shape, 0, SIZES[shape]), "local", *options)["job"]
    expect_form(bed, shape)
    return job


def read_in_every_way(bed: Testbed, client: Client, shape: str, job: str, dice: Random) -> None:
    """The bounds end inside heads and inside tails."""
    expect_table(client, "t", job)
    client.cat("t", "--part", dice.randrange(4))
    export(client, "t", None)
    keys = [key for key in dice.sample(make_keys((shape, 0, SIZES[shape])), 20) if key.isascii()]
    for key in [key.decode() for key in keys if b"\0" not in key][:3]:
        start = key[: dice.randint(1, len(key))] if key else "c"
        client.cat("t", "--prefix", start)
        node = dice.choice([node for node in bed.nodes if node.process])
        fetch(client, node, "t", None, ["--from", start, "--to", start[:-1] + "~"])


def loses_a_machine_before_the_mirror(shape: str, lost: int) -> Scenario:
    """What was rebuilt must then outlive another machine."""

    def play(bed: Testbed, client: Client) -> None:
        job, dice = commit(bed, client, shape, "never"), Random(lost)
        for machine in (lost, (lost + 1) % 4):
            lose_power_and_machine(bed, client, machine, dice)
            read_in_every_way(bed, client, shape, job, dice)
            client.await_everyone()
            await_repair(bed, client)

    return play


def models_rot(shape: str, mirror: str) -> Scenario:
    """The node has the sound model in memory, so its reads work. `verify` must find the damage even so."""

    def play(bed: Testbed, client: Client) -> None:
        job, node, dice = commit(bed, client, shape, mirror), follower(bed), Random(0)
        expect_table(client, "t", job)
        bed.record.add("fault", name="rot_data", machines=[node.machine])
        for path in (path for path in node.disk.files() if path.name.startswith(("segment", "spare"))):
            with contextlib.suppress(FileNotFoundError):
                if model := model_of(data := path.read_bytes()):
                    node.disk.flip_bit(path, dice, data.index(model) + dice.randrange(len(model)))
        read_in_every_way(bed, client, shape, job, dice)
        await_repair(bed, client)
        expect("file_damaged" in bed.log(node), "the damage went unnoticed")
        lose_power_and_machine(bed, client, (node.machine + 1) % 4, dice)
        read_in_every_way(bed, client, shape, job, dice)

    return play


def small_merges(shape: str, seed: int) -> Scenario:
    """Each adds a few keys and removes a few of any age. Every third is struck."""

    def play(bed: Testbed, client: Client) -> None:
        job, dice = commit(bed, client, shape, "before-commit"), Random(seed)
        recipes = [(shape, 0, SIZES[shape])]
        for night in range(1, 13):
            recipes.append((shape, 100 * seed + night, dice.choice((200, 4000, 40_000))))
            removed = [dice.choice(make_keys(recipe)) for recipe in dice.choices(recipes, k=8)]
            removed = [key for key in removed if b"\r" not in key] * dice.randrange(2)
            options: list[object] = ["--detach", "--part-size", PART_BYTES]
            options += dice.choice(("", "", "-u")).split()
            if dice.random() < 0.3:
                options += ["--remove-prefix", f"com,host{dice.randrange(5)})/p{dice.randrange(30)}"]
            job = client.merge("t", recipes[-1], "shared", *options, removed=removed)["job"]
            if night % 3 == 0:
                fault = dice.choice((kill_node, pause_machine, cut_off, power_loss, power_loss_everywhere))
                with contextlib.ExitStack() as active:
                    with caught_at(bed, dice.choice((COMMIT, "/scratch/")), 0.5):
                        active.enter_context(strike(bed, fault, dice.choice(bed.nodes), Random(night)))
                    time.sleep(2)
                client.await_everyone()
            expect(client.job("wait", job)["code"] == 0, f"merge {night} did not commit")
            client.job("report", job)
            expect_table(client, "t", job)
        await_repair(bed, client)
        lose_power_and_machine(bed, client, dice.choice(bed.machines), dice)
        read_in_every_way(bed, client, shape, job, dice)

    return play


def audited(shape: str, fault: Fault | None) -> Scenario:
    """The report against the kernel's count, with the mirror, whose files leave out a model that is known."""

    def play(bed: Testbed, client: Client) -> None:
        make_keys(recipe := (shape, 0, 2 * SIZES[shape]))
        audit = Audit(bed, client)
        job = client.submit("t", recipe, "local", "--detach")["job"]
        if fault:
            await_true(lambda: audit.wire.totals()[0] > recipe[2] // 50, "the exchange to be under way", 0.01)
            with strike(bed, fault, follower(bed), Random(1)):
                time.sleep(5)
        client.job("wait", job, "--mirrored")
        report = audit.close(job)
        expect(report["crash_free"] and not report["unknown"], f"it blames {report['unknown']}")
        expect_form(bed, shape)
        expect_table(client, "t", job)
        await_intact(client, "t")

    return play


def moved(shape: str) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        struck_in_mid_move(empty_disk, False, shape)(bed, client)
        expect_form(bed, shape)

    return play


def cases_of(shape: str) -> dict[str, Scenario]:
    cases = {f"spread_{lost}": loses_a_machine_before_the_mirror(shape, lost) for lost in range(4)}
    cases |= {f"rot_{mirror}": models_rot(shape, mirror) for mirror in ("never", "before-commit")}
    cases |= {f"merges_{seed}": small_merges(shape, seed) for seed in (1, 2)}
    cases |= {f"audit_{fault.__name__}": audited(shape, fault) for fault in (cut_off, reset_connections)}
    return cases | {"audit": audited(shape, None), "move": moved(shape)}


CASES = {f"modelled_{shape}_{name}": play for shape in FORMS for name, play in cases_of(shape).items()}
# With two nodes a machine, recovery files hold a neighbour's keys too.
CLUSTERS = {name: (8, 4) for name in CASES if name.endswith(("spread_1", "spread_3"))}

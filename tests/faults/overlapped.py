"""Faults while sources are open, so that the exchange overlaps the sort, and between a sort's stages."""

import contextlib
import mmap
import time
from collections.abc import Callable, Iterator
from random import Random

from .client import Client
from .faults import Fault, cut_off, fill_disk, kill_node, pause_node, power_loss_everywhere, recorded, strike
from .inputs import Recipe, make_keys
from .nemesis import caught_at
from .record import PROGRESS_LIMIT_S, await_true
from .scenarios import Scenario, expect, expect_table, follower, held
from .seeded import lose_power_and_machine
from .testbed import Node, Testbed

# A node sorts less than this in one pass.
NODE_BYTES = 20 << 20
HALF_READ_NODE_BYTES = 48 << 20
# It is in every key file's footer, so a node that cannot write it keeps its source open.
MAGIC = "PSKF"


def struck(fault: Fault, aims_at_leader: bool, moment: str, kind: str) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        make_keys(recipe := ("url", 1, NODE_BYTES * len(bed.nodes)))
        victim = bed.leader() if aims_at_leader else follower(bed)
        with contextlib.ExitStack() as active, contextlib.ExitStack() as holding:
            job = client.submit("t", recipe, kind, "--mirror", "never", "--detach")["job"]
            with caught_at(bed, f"plan/{int(job, 16):x}", PROGRESS_LIMIT_S) as is_caught:
                expect(is_caught, "the plan was not written")
                if moment == "planning":
                    active.enter_context(strike(bed, fault, victim, Random(1)))
            if moment == "packing":
                origin = follower(bed)
                time.sleep(0.05)  # a write that the last trap holds would stay in the next
                holding.enter_context(held([origin], MAGIC))
                await_true(origin.disk.sprung, "a key file to be written", 0.003)
                active.enter_context(strike(bed, fault, victim, Random(1)))
            time.sleep(6)
        bed.start(bed.nodes)
        expect(client.job("wait", job)["code"] == 0, "the job did not commit")
        others = [node for node in bed.nodes if node is not victim]
        expect(all("input_read" in bed.log(node) for node in others), "some source was never open")
        client.job("report", job)
        client.await_everyone()
        lose_power_and_machine(bed, client, (victim.machine + 1) % len(bed.machines), Random(1))
        expect_table(client, "t", job)

    return play


def lost_while_reading(bed: Testbed, client: Client) -> None:
    """The plan then needs further sorts, on nodes whose first ones wait for the plan."""
    make_keys(recipe := ("url", 1, NODE_BYTES * len(bed.nodes)))
    origin = follower(bed)
    with held([origin], f"read {client.folder_of(recipe)}/{origin.name}"):
        job = client.submit("t", recipe, "shared", "--detach")["job"]
        await_true(origin.disk.sprung, "the sort to begin")
        bed.kill([origin])
    expect(client.job("wait", job)["code"] == 0, "the job did not commit")
    expect_table(client, "t", job)


@contextlib.contextmanager
def half_read(bed: Testbed, client: Client, origin: Node, kind: str) -> Iterator[str]:
    """Gives a job whose origin is held in the last file."""
    make_keys(recipe := ("page", 1, HALF_READ_NODE_BYTES * (1 if kind == "local" else len(bed.nodes))))
    with held([origin], f"read {client.folder_of(recipe)}/{origin.name}.1"):
        options = ("--detach", "--nodes", origin.name) if kind == "local" else ("--detach",)
        job = client.submit("t", recipe, kind, *options, holders=[origin], changes=("appended",))["job"]
        await_true(origin.disk.sprung, "the last file to be read")
        yield job


def struck_while_reading(fault: Fault, aims_at_leader: bool, kind: str) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        origin = follower(bed) if kind == "local" else bed.nodes[-1]
        victim = bed.leader() if aims_at_leader else origin
        with half_read(bed, client, origin, kind) as job, strike(bed, fault, victim, Random(1)):
            time.sleep(6)
        bed.start(bed.nodes)
        expect(client.job("wait", job)["code"] == 0, "the job did not commit")
        client.job("report", job)
        expect_table(client, "t", job)

    return play


def late_reader(fault: Fault | None, victim_of: Callable[[Testbed], Node], moment: str) -> Scenario:
    """The plan is made without the last node, whose keys lie where no sample has any."""

    def has_logged(bed: Testbed, text: str) -> bool:
        return any(text in bed.log(node) for node in bed.nodes)

    def play(bed: Testbed, client: Client) -> None:
        make_keys(recipe := ("apart", 1, NODE_BYTES * len(bed.nodes)))
        late, victim = bed.nodes[-1], victim_of(bed)
        with contextlib.ExitStack() as active:
            with held([late], f"read {client.folder_of(recipe)}/{late.name}"):
                job = client.submit("t", recipe, "local", "--mirror", "never", "--detach")["job"]
                await_true(lambda: has_logged(bed, "goes on with the plan"), "the plan to be made early")
                time.sleep(0.5)
                if fault and moment == "early":
                    active.enter_context(strike(bed, fault, victim, Random(1)))
            if moment == "split":
                await_true(lambda: has_logged(bed, "ranges_split"), "ranges to be split", 0.003)
                if fault:
                    active.enter_context(strike(bed, fault, victim, Random(1)))
            time.sleep(6 if fault else 0)
        bed.start(bed.nodes)
        expect(client.job("wait", job)["code"] == 0, "the job did not commit")
        client.job("report", job)
        expect_table(client, "t", job)
        if not fault:
            sizes = [p.stat().st_size for n in bed.nodes for p in n.disk.files() if "segment-" in p.name]
            expect(max(sizes) < sum(sizes) / len(bed.nodes) / 2, f"one range has too much: {sorted(sizes)}")

    return play


def changed_while_reading(bed: Testbed, client: Client) -> None:
    origin = follower(bed)
    with half_read(bed, client, origin, "local") as job, recorded(bed, "edit", [origin.machine]):
        with (bed.inputs / "1" / f"{origin.name}.0").open("r+b") as file:
            file.write(b"org")
    client.must_succeed = False
    verdict = client.job("wait", job)
    expect(f"{file.name} changed" in verdict["errors"], f"the job said: {verdict['errors']}")


def restarts_between_stages(bed: Testbed, client: Client) -> None:
    """Its first file takes nearly a minute to read, which ends a stage."""
    recipe: Recipe = ("url", 1, 40 << 20)
    origin = follower(bed)

    def saved() -> set[str]:
        return {path.name for path in origin.disk.files() if path.name.startswith("source-")}

    with held([origin], f"read {client.folder_of(recipe)}"):
        options = "--nodes", origin.name, "--mirror", "never", "--detach"
        job = client.submit("t", recipe, "local", *options, holders=[origin], changes=("doubled",))["job"]
        await_true(origin.disk.sprung, "the sort to begin")
        time.sleep(58)
    await_true(saved, "a stage to be saved", 0.002)
    bed.kill([origin])
    before = saved()
    bed.start([origin])
    expect(client.job("wait", job)["code"] == 0, "the job did not commit")
    expect(len(saved()) == 2 and before <= saved(), f"it had {before}, and now has {saved()}")
    expect("with only the model" in bed.log(origin), "the first stage was not packed")
    client.job("report", job)
    expect_table(client, "t", job)


def mapped_write_between_stages(bed: Testbed, client: Client) -> None:
    """The first stage ends within the second file, which is then rewritten under its old times."""
    recipe: Recipe = ("url", 1, 40 << 20)
    origin, folder = follower(bed), client.folder_of(recipe)
    with held([origin], f"read {folder}"):
        options = "--nodes", origin.name, "--detach"
        job = client.submit("t", recipe, "local", *options, holders=[origin], changes=("doubled",))["job"]
        await_true(origin.disk.sprung, "the sort to begin")
        time.sleep(58)
    time.sleep(0.02)
    with held([origin], MAGIC), recorded(bed, "mapped_write", [origin.machine]):
        await_true(origin.disk.sprung, "the first stage to be read")
        with max(folder.iterdir()).open("r+b") as file, mmap.mmap(file.fileno(), 0) as view:
            view[:] = view[:].replace(b"host", b"HOST")
    client.must_succeed = False
    verdict = client.job("wait", job)
    expect(verdict["code"] == 0 or f"{file.name} changed" in verdict["errors"], verdict["errors"])
    if verdict["code"] == 0:
        expect_table(client, "t", job)


FAULTS = (kill_node, pause_node, cut_off, fill_disk, power_loss_everywhere)
# A job fails if the only node with some input has no room to sort it.
CASES = {
    f"overlapped_{moment}_{victim}_{fault.__name__}": struck(
        fault, victim == "leader", moment, "shared" if fault is fill_disk else kind
    )
    for moment in ("planning", "packing")
    for victim, kind in (("leader", "local"), ("origin", "shared"))
    for fault in FAULTS
}
CASES |= {"overlapped_stages": restarts_between_stages, "overlapped_reading": lost_while_reading}
CASES["overlapped_mapped_write"] = mapped_write_between_stages
CASES |= {
    f"half_read_{victim}_{kind}_{fault.__name__}": struck_while_reading(fault, victim == "leader", kind)
    for victim, kind in (("leader", "local"), ("origin", "local"), ("origin", "shared"))
    for fault in (kill_node, pause_node, cut_off)
}
CASES["half_read_changed"] = changed_while_reading
VICTIMS: dict[str, Callable[[Testbed], Node]] = {
    "leader": Testbed.leader,
    "owner": lambda bed: next(node for node in bed.nodes if node is not bed.leader()),
    "reader": lambda bed: bed.nodes[-1],
}
CASES["late_reader_calm"] = late_reader(None, follower, "split")
CASES |= {
    f"late_reader_{moment}_{victim}_{fault.__name__}": late_reader(fault, victim_of, moment)
    for moment in ("early", "split")
    for victim, victim_of in VICTIMS.items()
    for fault in (kill_node, pause_node, cut_off)
}
CLUSTERS = {name: (6, 6) for name in CASES if name.startswith("late_reader_")}

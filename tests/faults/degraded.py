"""Reads of a spread table that has lost a holder. Nothing can be rebuilt, so readers must merge copy one."""

import contextlib
import os
import shutil
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import Client
from .faults import pause_node, strike
from .inputs import Recipe, make_keys
from .paths import count_paths
from .record import Event, await_true
from .scenarios import SECOND, Scenario, expect, expect_table
from .testbed import Node, Testbed

READERS = 3


@contextlib.contextmanager
def no_rebuilds(bed: Testbed) -> Iterator[None]:
    """A node with a file in place of its scratch folder can start no new file."""
    folders = [node.disk.folder / "scratch" for node in bed.nodes]
    for folder in folders:
        # Its node runs on, and may add a file or make the folder again between the two steps.
        while not folder.is_file():
            shutil.rmtree(folder, ignore_errors=True)
            folder.touch()
    yield
    for folder in folders:
        if folder.is_file():
            folder.unlink()
            folder.mkdir()


def holders(bed: Testbed, parts: list[Event]) -> list[Node]:
    """From the last part's backwards. Those on the leader's machine come after all others."""
    names = dict.fromkeys(name for part in reversed(parts) for name in part["nodes"])
    nodes = [bed.nodes[int(name[1:])] for name in names]
    return sorted(nodes, key=lambda node: node.machine == bed.leader().machine)


def draw_selection(dice: Random, keys: list[bytes], parts: int) -> list[object]:
    """Bounds on real keys, just before them and just after."""

    def near_key() -> bytes:
        key = dice.choice(keys)[:1000].partition(b"\0")[0].lstrip(b"-") or b"a"
        return dice.choice((key, key, key + b"\1", key[: dice.randint(1, len(key))]))

    low, high = map(os.fsdecode, sorted((near_key(), near_key())))
    part, bounds = ["--part", dice.randrange(parts)], ["--from", low, "--to", high]
    choices: list[list[object]] = [[], part, part, ["--prefix", low], ["--prefix", low[:9]], [*bounds]]
    return dice.choice([*choices, ["--from", low], ["--to", low], [*part, *bounds]])


def read_at_random(client: Client, recipe: Recipe, parts: int, seed: int) -> None:
    dice = Random(seed)
    for _ in range(25):
        client.cat("t", *draw_selection(dice, make_keys(recipe), parts))


def spread_table(client: Client, recipe: Recipe, *options: str) -> list[Event]:
    client.submit("t", recipe, "local", "--mirror", "never", "--part-size", recipe[2] // 40, *options)
    parts: list[Event] = client.ls("t")["json"]["parts"]
    return parts


def without_holder(shape: str, *options: str, flaps: bool = False) -> Scenario:
    """The holder is destroyed, or it stops and goes on, so that readers change between the copies."""

    def play(bed: Testbed, client: Client) -> None:
        recipe, dice = (shape, 5, max(6 << 20, len(bed.nodes) << 20)), Random(0)
        parts = spread_table(client, recipe, *options)
        victim = holders(bed, parts)[0]
        with no_rebuilds(bed), ThreadPoolExecutor(READERS) as pool:
            # Readers would only wait for a leader that flaps, and never change copies.
            if flaps and victim is bed.leader():
                with strike(bed, pause_node, victim, Random(0)):
                    await_true(lambda: bed.leader() is not victim, "another leader")
                client.await_everyone()
            bed.record.add("fault", name="lose_holder", machines=[victim.machine])
            if not flaps:
                bed.destroy(victim.machine)
            readers = [pool.submit(read_at_random, client, recipe, len(parts), n) for n in range(READERS)]
            while flaps and not all(reader.done() for reader in readers):
                for number, longest_s in ((signal.SIGSTOP, 2), (signal.SIGCONT, 0.3)):
                    bed.signal([victim], number)
                    time.sleep(dice.uniform(0, longest_s))
            for reader in readers:
                reader.result()
            after = client.ls("t")["json"]["parts"]
            expect(flaps or any(set(p["nodes"]) <= {victim.name} for p in after), "it was rebuilt")
        paths = count_paths(bed)
        expect(paths["ranges folded"] or shape not in ("cdx", "lopsided"), "no line was folded")
        expect(paths["ranges of whole keys and heads"] or shape != "lopsided", "no range was mixed")

    return play


def await_gone(bed: Testbed, pattern: str, what: str) -> None:
    await_true(lambda: not any(p.match(pattern) for n in bed.nodes for p in n.disk.files()), f"{what} to go")


def start_long_read(bed: Testbed, client: Client) -> list[Node]:
    return holders(bed, spread_table(client, ("url", 6, 48 << 20)))


def second_failure_in_mid_read(bed: Testbed, client: Client) -> None:
    """The read fails after a true start if the second node stays away, and ends whole if it returns."""
    first, second = start_long_read(bed, client)[:2]
    second = second if not (first.etcd_folder and second.etcd_folder) else bed.nodes[3]

    def pause() -> None:
        bed.record.add("fault", name="pause_node", machines=[second.machine])
        assert second.process
        second.process.send_signal(signal.SIGSTOP)

    with no_rebuilds(bed), ThreadPoolExecutor(1) as pool:
        bed.destroy(first.machine)
        expect(client.cat("t", meanwhile=pause, must_succeed=False)["code"] == 1, "the read needed no node")
        bed.signal([second], signal.SIGCONT)
        pending = pool.submit(client.cat, "t", meanwhile=pause)
        time.sleep(8)
        bed.signal([second], signal.SIGCONT)
        pending.result()


def table_replaced_in_mid_read(bed: Testbed, client: Client) -> None:
    victim = start_long_read(bed, client)[0]

    def replace() -> None:
        unread = client.submit("t", SECOND, "shared")["job"]
        client.rm("t")
        await_gone(bed, f"{unread}/*", "the files of the version that nobody reads")

    bed.destroy(victim.machine)
    client.cat("t", meanwhile=replace)


def table_mirrored_in_mid_read(bed: Testbed, client: Client) -> None:
    """The runs that the reader merges are freed under it."""
    job = client.submit("t", ("url", 6, 48 << 20), "local", "--part-size", 1 << 20)["job"]
    victim = bed.nodes[3] if bed.leader() is not bed.nodes[3] else bed.nodes[2]
    bed.destroy(victim.machine)

    def await_mirror() -> None:
        client.job("wait", job, "--mirrored")
        await_gone(bed, f"{job}/run-*", "the runs")

    with ThreadPoolExecutor(4) as pool:
        starts = (["--from", f"com,host{digit}"] for digit in range(1, 5))
        list(pool.map(lambda start: client.cat("t", *start, meanwhile=await_mirror), starts))
    expect_table(client, "t", job)


CASES: dict[str, Scenario] = {
    "degraded_repeats": without_holder("repeat"),
    "degraded_unique": without_holder("repeat", "-u"),
    "degraded_twins": without_holder("twin"),
    "degraded_cdx": without_holder("cdx"),
    "degraded_ordered": without_holder("ordered"),
    "degraded_flapping_repeats": without_holder("repeat", flaps=True),
    "degraded_flapping_hot_key": without_holder("hot", flaps=True),
    "degraded_flapping_unique": without_holder("twin", "-u", flaps=True),
    "degraded_repeats_wide": without_holder("repeat"),
    "degraded_huge_wide": without_holder("huge"),
    "degraded_lopsided_wide": without_holder("lopsided"),
} | {
    f"degraded_{play.__name__}": play
    for play in (second_failure_in_mid_read, table_replaced_in_mid_read, table_mirrored_in_mid_read)
}

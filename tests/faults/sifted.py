"""Nights on which the origins sort only the keys whose hashes they did not keep from the night before."""

import contextlib
import functools
import json
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from . import faults
from .client import Client
from .faults import Fault, back_up, strike
from .inputs import SHAPES, USUAL_SHAPES, make_keys, noise
from .later import SIZE, Chain, partner_of
from .load import NIGHTLY, Load
from .nemesis import COMMIT, Nemesis
from .network import LINK_MBIT
from .nights import DIRECTED_CHANGES, Change, Files, Fresh, rewritten
from .record import Event, await_true
from .scenarios import Scenario, await_no_files, expect, expect_table, follower, held
from .seeded import await_repair, lose_power_and_machine, run_under_load
from .testbed import Node, Testbed


def churn(gone: float, new: float) -> Change:
    def change(files: Files, fresh: Fresh, dice: Random) -> Files:
        keys = fresh(new)
        return {
            name: [key for key in lines if dice.random() > gone] + keys[turn :: len(files)]
            for turn, (name, lines) in enumerate(files.items())
        }

    return change


def flooded(files: Files, fresh: Fresh, dice: Random) -> Files:
    """A fifth more keys, all in one range and at the end of one file."""
    files = rewritten(files, fresh, dice)
    return files | {(0, 0): files[0, 0] + [b"com,host2)/flood/" + key for key in fresh(0.2)]}


def blanked(files: Files, fresh: Fresh, dice: Random) -> Files:
    """One file starts with two million empty lines, whose hashes are 16 times their size."""
    return files | {(0, 0): [b""] * (2 << 20) + files[0, 0]}


def brief(dice: Random, stems: list[bytes]) -> bytes:
    """Three bytes tell these apart, yet they are long enough for their hashes to be kept."""
    return noise(dice, 40)


SHAPES.update(brief=brief)
DIRECTED_CHANGES.update(flooded=flooded, blanked=blanked, nudged=churn(0.0005, 0.0005))
DIRECTED_CHANGES.update(thinned=churn(0.055, 0), swollen=churn(0.01, 0.1))


def was_sifted(report: Event) -> bool:
    return bool(report["base_version"]) and not report["files_reused"] and not report["hashes_unused"]


def contents(path: Path) -> bytes:
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    return b""


def hash_files(node: Node) -> list[Path]:
    return list((node.disk.folder / "hashes").glob("*"))


def await_hashes(bed: Testbed, job: str) -> None:
    """They are written after the commit."""
    mark = int(job, 16).to_bytes(8, "little")

    def has_them(node: Node) -> bool:
        return any(path.name != "draft" and mark in contents(path) for path in hash_files(node))

    for node in bed.nodes:
        await_true(functools.partial(has_them, node), f"{node.name} to keep the hashes of job {job}", 0.05)


class SiftedChain(Chain):
    """It begins with a night that is sifted, so that a case cannot pass on another path."""

    def __init__(self, client: Client, shape: str = "url", size: int = SIZE, change: str = "rewritten"):
        super().__init__(client, "local", shape=shape, size=size)
        self.bed, self.usual = client.bed, change
        await_hashes(self.bed, self.job)
        self.sift()

    def finish(self) -> Event:
        report = self.report()
        expect_table(self.client, "t", self.job)
        return report

    def any_night(self, change: str = "") -> Event:
        self.start(change or self.usual)
        return self.finish()

    def sift(self, change: str = "") -> None:
        report = self.any_night(change)
        why = report["hashes_unused"] or report["base_unused"]
        expect(was_sifted(report), f"night {self.changes} was not sifted: {why}")
        await_hashes(self.bed, self.job)

    def sift_again(self) -> None:
        """Whatever the nodes have kept, one night puts it right."""
        self.client.await_everyone()
        await_repair(self.bed, self.client)
        self.any_night()
        await_hashes(self.bed, self.job)
        self.sift()

    def header_start(self) -> bytes:
        """Of the `KeptHeader`, whose first field is the file's name."""
        return b"\x09" + int(hash_files(self.bed.nodes[0])[0].name, 16).to_bytes(8, "little")

    def sources_of(self, origin: Node) -> list[list[int]]:
        """The sizes of the runs of each that it has for the latest night."""
        sources = defaultdict(list)
        for path in (origin.disk.folder / "data" / self.job).glob("run-*"):
            with contextlib.suppress(FileNotFoundError):
                sources[path.name.rpartition("-")[0]].append(path.stat().st_size)
        return list(sources.values())

    def start_sifting(self, change: str = "") -> None:
        """Returns once an origin has a list of dropped keys, and runs that lack most of its input."""
        most = self.recipe[2] / len(self.bed.nodes) / 5

        def has_sifted(origin: Node) -> bool:
            return any(len(runs) > 1 and sum(runs) < most for runs in self.sources_of(origin))

        self.start(change or self.usual, "--detach")
        await_true(lambda: any(map(has_sifted, self.bed.nodes)), "an origin to sift", 0.005)


@contextlib.contextmanager
def being_read(bed: Testbed) -> Iterator[None]:
    reader, over = Client(bed), threading.Event()
    reader.must_succeed = False

    def read() -> None:
        while not over.wait(0.5):
            reader.cat("t", "--prefix", "com,host2")

    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(read)
        try:
            yield
        finally:
            over.set()
    reading.result()


def hit(chain: SiftedChain, moment: str, fault: Fault, node: Node) -> None:
    """Holds a write back at that moment of a sifted night, and strikes the node."""
    bed = chain.bed
    baits = {"sift": b"com,host", "exchange": b"/scratch/", "commit": COMMIT.encode()}
    trapped = bed.keepers if moment == "commit" else [node]
    with contextlib.ExitStack() as active:
        with held(trapped, ""):
            for one in trapped:
                (one.disk.state / "trap").write_bytes(baits.get(moment) or chain.header_start())
            if moment == "keeping":
                expect(was_sifted(chain.start(chain.usual)["json"]), "the night was not sifted")
            else:
                chain.start_sifting()
            await_true(lambda: any(one.disk.sprung() for one in trapped), f"the moment of {moment}", 0.005)
            active.enter_context(strike(bed, fault, node, Random(0)))
        time.sleep(6)
    chain.client.await_everyone()


def struck(
    moment: str, fault: Fault, leader: bool, shape: str = "url", change: str = "rewritten"
) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        chain = SiftedChain(client, shape, SIZE if shape == "url" else 3 * SIZE, change)
        node = bed.leader() if leader else follower(bed)
        if fault in faults.RESTORING:
            back_up(bed, node.machine)
            chain.sift()
        if fault in faults.HOLD_UPS:
            bed.record.add("only_hold_ups")
        with being_read(bed):
            hit(chain, moment, fault, node)
            verdict = client.job("wait", chain.job)
        if verdict["code"] and fault in (faults.fill_disk, faults.fail_fsync):
            # The input is on that node alone, so the job may fail, if it says why.
            error = client.job("report", chain.job)["json"]["error"]
            expect("No space left" in error or "Input/output error" in error, f"it failed with: {error}")
            client.cat("t")
        else:
            report = chain.finish()
            expect(report["crash_free"] or fault not in faults.HOLD_UPS, "a hold-up was taken for a crash")
        chain.sift_again()
        lose_power_and_machine(bed, client, node.machine, Random(0))
        expect_table(client, "t", chain.job)

    return play


def on_keys(shape: str, change: str, size: int = SIZE, threads: int = 1) -> Scenario:
    """The larger changes lie on both sides of what a sifted night can pay for."""

    def play(bed: Testbed, client: Client) -> None:
        if threads > 1:
            bed.file.write_text(json.dumps(json.loads(bed.file.read_text()) | {"threads": threads}))
            expect(client.run("sync", "cluster", "sync")["code"] == 0, "the edit was not sent")
            bed.kill(bed.nodes)
            client.await_everyone()
        chain = SiftedChain(client, shape, size, change)
        for other in ("thinned", "rewritten", "swollen", "appended", "edited", "doubled", "dropped"):
            chain.any_night(other)
        chain.sift_again()

    return play


def with_removals(one_in: int, *options: str) -> Scenario:
    """The same lines are dropped night after night, then half of the list is, and then none."""

    def play(bed: Testbed, client: Client) -> None:
        chain = SiftedChain(client, "page")
        keys = make_keys(chain.recipe)[::one_in]
        for removed, words in ((keys, options), (keys[::2], options), (keys[:0], ())):
            sifted = 0
            for change in ("rewritten", "rewritten", "appended", "rewritten", "rewritten"):
                chain.start(change, *words, removed=removed)
                sifted += was_sifted(chain.finish())
            expect(sifted, f"no night that removes {len(removed)} keys was sifted")

    return play


def hashes_rot(bed: Testbed, client: Client) -> None:
    """Before a night that sifts by them, and before one that only adds to them."""
    chain, dice = SiftedChain(client), Random(0)
    for turn in range(8):
        node = bed.nodes[turn % len(bed.nodes)]
        path = hash_files(node)[0]
        bed.record.add("fault", name="rot_hashes", machines=[node.machine])
        if turn < 4:
            node.disk.flip_bit(path, dice)
        elif turn < 6:
            path.write_bytes(contents(path)[: dice.randrange(path.stat().st_size)])
        else:
            path.write_bytes(contents(hash_files(bed.nodes[0])[0]))
        if turn % 2:
            chain.any_night("appended")
        chain.any_night()
        await_hashes(bed, chain.job)
        chain.sift()


def both_holders_away(fault: Fault) -> Scenario:
    """Two nodes of six stop in mid-exchange. They are origins too, so the night waits for them."""

    def play(bed: Testbed, client: Client) -> None:
        chain, holder = SiftedChain(client), follower(bed)
        pair = [holder, *bed.on(partner_of(bed, client, holder))]
        with contextlib.ExitStack() as active:
            with held(pair, "/scratch/"):
                chain.start_sifting()
                await_true(lambda: any(node.disk.sprung() for node in pair), "a holder to sync", 0.005)
                for node in pair:
                    active.enter_context(strike(bed, fault, node, Random(0)))
            time.sleep(10)
        client.await_everyone()
        chain.finish()
        chain.sift_again()

    return play


def both_copies_rot(bed: Testbed, client: Client) -> None:
    """The base turns out to be unreadable only after the origins have sifted. A rebuild needs none."""
    chain, dice = SiftedChain(client), Random(0)
    chain.bytes_in_all()
    for node in bed.nodes:
        bed.record.add("fault", name="rot_data", machines=[node.machine])
        for path in 5 * [path for path in node.disk.files() if path.name.startswith("segment")]:
            with contextlib.suppress(FileNotFoundError):
                node.disk.flip_bit(path, dice)
    chain.start_sifting()
    expect(not was_sifted(chain.finish()), "it was sifted against a base that has no sound copy")


def flood(fault: Fault | None, leader: bool = True) -> Scenario:
    """One range is mostly new, so the origins sort again. The fault comes once they have begun to."""

    def play(bed: Testbed, client: Client) -> None:
        chain = SiftedChain(client)
        node = bed.leader() if leader else follower(bed)
        for machine in bed.machines:
            bed.network.cap(machine, 2)
        chain.start_sifting("flooded")
        await_true(lambda: any(len(chain.sources_of(one)) > 1 for one in bed.nodes), "a second sort", 0.005)
        with strike(bed, fault, node, Random(0)) if fault else contextlib.nullcontext():
            time.sleep(6 if fault else 0)
        for machine in bed.machines:
            bed.network.cap(machine, LINK_MBIT)
        client.await_everyone()
        expect(not was_sifted(chain.finish()), "the report does not say that all keys were sorted")
        chain.sift_again()

    return play


def base_goes(verb: str, moment: str) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        chain, node = SiftedChain(client), follower(bed)
        with held([node], moment):
            chain.start_sifting()
            await_true(node.disk.sprung, "the night to be held up", 0.01)
            client.rm("t") if verb == "rm" else client.rollback("t")
            time.sleep(5)  # for the base's files to be collected, if nothing holds them
        chain.finish()
        chain.sift_again()

    return play


def empty_lines(bed: Testbed, client: Client) -> None:
    """The checker holds the night to `--memory`."""
    SiftedChain(client, size=3 * SIZE, change="nudged").any_night("blanked")


def nothing_is_left(bed: Testbed, client: Client) -> None:
    """One node is down while the table is removed."""
    chain, node = SiftedChain(client), follower(bed)
    with strike(bed, faults.kill_node, node, Random(0)):
        chain.client.rm("t")
    client.await_everyone()
    await_no_files(bed)
    await_true(lambda: not any(map(hash_files, bed.nodes)), "the hashes to be deleted")


class SiftingLoad(Load):
    """The usual users, of whom the nightly one keeps to nights that can be sifted."""

    changes: tuple[str, ...] = ()

    def night(self, change: str, *options: object, **fields: object) -> Event:
        self.changes += (change,)
        recipe = (("url", "cdx", "hot", "page")[self.seed // 4 % 4], self.seed, SIZE)
        more: Event = {"changes": self.changes, **fields}
        return self.client.submit(NIGHTLY, recipe, "local", *options, **more)

    def nightly(self) -> None:
        dice = Random(f"nightly {self.seed}")
        while not self.over.is_set():
            change = dice.choice(("appended", "edited", "thinned", "swollen", *["rewritten"] * 6))
            self.await_verdict(self.night(change, "--detach", must_succeed=False)["job"] or "")


def under_load(seed: int) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        load = SiftingLoad(client, seed, list(USUAL_SHAPES), 2 << 20)
        await_hashes(bed, load.night("unchanged")["job"])
        expect(was_sifted(load.night("rewritten")["json"]), "the night before the faults was not sifted")
        lone = client.must_succeed = seed % 3 == 0
        run_under_load(load, lambda: Nemesis(bed, seed, lone, seed % 4 == 0).run(6))

    return play


ENDING = (faults.kill_node, faults.power_loss, faults.empty_disk, faults.old_disk, faults.rolled_back)
PASSING = (faults.pause_machine, faults.cut_off, faults.fill_disk, faults.fail_fsync)
CASES: dict[str, Scenario] = {}
for when in ("sift", "exchange", "commit", "keeping"):
    CASES[f"sifted_{when}_blackout"] = struck(when, faults.power_loss_everywhere, True)
    for who in ("leader", "follower"):
        for one in (*ENDING, *PASSING):
            CASES[f"sifted_{when}_{who}_{one.__name__}"] = struck(when, one, who == "leader")
for who in ("leader", "follower"):
    for one in (faults.pause_machine, faults.cut_off, faults.cut_pair):
        for keys, usual in (("brief", "nudged"), ("paired", "rewritten")):
            tight = struck("exchange", one, who == "leader", keys, usual)
            CASES[f"sifted_tight_{keys}_{who}_{one.__name__}"] = tight
    for one in (faults.kill_node, faults.pause_machine, faults.power_loss):
        CASES[f"sifted_flood_{who}_{one.__name__}"] = flood(one, who == "leader")
CASES["sifted_flood_calm"] = flood(None)
for keys in ("cdx", "hot", "repeat", "twin", "paired", "ordered"):
    CASES[f"sifted_keys_{keys}"] = on_keys(keys, "rewritten")
CASES["sifted_keys_brief"] = on_keys("brief", "nudged", 2 * SIZE)
CASES["sifted_keys_huge"] = on_keys("huge", "edited", 3 * SIZE)
CASES |= {f"sifted_threads_{keys}": on_keys(keys, "nudged", 4 * SIZE, 4) for keys in ("url", "hot")}
CASES |= {f"sifted_removals_of_one_in_{number}": with_removals(number) for number in (2000, 50)}
CASES["sifted_removals_by_prefix"] = with_removals(2000, "--remove-prefix", "com,host30)")
CASES["sifted_keys_wide"] = on_keys("url", "nudged", 8 * SIZE)
for one in (faults.kill_node, faults.pause_machine, faults.cut_off):
    CASES[f"sifted_both_holders_{one.__name__}"] = both_holders_away(one)
for action in ("rm", "rollback"):
    CASES[f"sifted_base_{action}_in_sift"] = base_goes(action, "com,host")
    CASES[f"sifted_base_{action}_in_exchange"] = base_goes(action, "/scratch/")
CASES |= {f"sifted_{f.__name__}": f for f in (hashes_rot, both_copies_rot, empty_lines, nothing_is_left)}
CASES |= {f"sifted_under_load_{seed:02}": under_load(seed) for seed in range(1, 33)}
CLUSTERS = {name: (6, 6) for name in CASES if name.startswith(("sifted_both_holders", "sifted_tight"))}
CLUSTERS["sifted_keys_wide"] = (26, 13)

"""Later nights: merges and rebuilds that send only what changed, with and without faults."""

import contextlib
import functools
import re
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import Any

from .client import INPUT_KINDS, Client
from .faults import (
    RESTORING,
    Fault,
    back_up,
    cut_off,
    empty_disk,
    fail_fsync,
    kill_node,
    pause_machine,
    power_loss,
    power_loss_everywhere,
    reset_connections,
    strike,
)
from .inputs import make_keys
from .nemesis import COMMIT, caught_at
from .network import LINK_MBIT
from .record import PROGRESS_LIMIT_S, Event, await_true
from .scenarios import Scenario, await_no_files, expect, expect_table, follower, held
from .seeded import await_intact, await_repair, lose_power_and_machine
from .testbed import Node, Testbed

SIZE = 8 << 20
# The most that a night may send until it is mirrored, as a share of what the first night sent.
SHARES = dict.fromkeys(("unchanged", "passed_on"), 0.02) | dict.fromkeys(("appended", "merge"), 0.1)
SHARES |= dict.fromkeys(("doubled", "dropped", "edited", "rewritten", "moved", "headed", "packed"), 0.2)
SHARES |= {"lumped": 0.6, "renewed": 1.1}


class Chain:
    """One table, night after night. The checker holds each version to the plain multiset, and to its D."""

    def __init__(
        self,
        client: Client,
        kind: str,
        *first: object,
        shape: str = "url",
        size: int = SIZE,
        packed: bool = False,
    ):
        self.client = client
        self.kind = kind
        self.recipe = (shape, 40, size)
        self.changes: tuple[str, ...] = ("packed",) if packed else ()
        self.merges = 0
        self.job: str = self.start("unchanged", *first)["job"]
        self.first_bytes = self.bytes_in_all()

    def start(self, change: str, *options: object, **fields: Any) -> Event:
        """`change` is "merge", or a name from nights.py."""
        changes: tuple[str, ...]
        if change == "merge":
            self.merges += 1
            recipe, changes = (self.recipe[0], 40 + self.merges, self.recipe[2] // 50), ()
            fields |= {"verb": "merge"}
        else:
            self.changes += (change,)
            recipe, changes = self.recipe, self.changes
        if self.kind == "dataset":
            self.client.load(recipe, changes=changes)
        done = self.client.submit("t", recipe, self.kind, *options, changes=changes, **fields)
        self.job = done["job"]
        return done

    def report(self) -> Event:
        expect(self.client.job("wait", self.job)["code"] == 0, f"job {self.job} did not commit")
        report: Event = self.client.job("report", self.job)["json"]
        return report

    def bytes_in_all(self) -> int:
        if self.report()["mirror_state"] != "off":
            self.client.job("wait", self.job, "--mirrored")
        sent = self.report()["bytes"]
        return int(sent["sort"] + sent["replication"] + sent["mirror"])

    def night(self, change: str, *options: object, share: float | None = None, **fields: Any) -> Event:
        """A night with no fault, which must be cheap."""
        self.start(change, *options, **fields)
        sent, limit = self.bytes_in_all(), (share or SHARES[change]) * self.first_bytes
        expect_table(self.client, "t", self.job)
        self.expect_saving(
            sent <= limit,
            f"night {self.changes} {options} sent {sent} bytes, and the first {self.first_bytes}",
        )
        return self.report()

    def expect_saving(self, condition: object, what: str) -> None:
        """A miss fails the case, but the case goes on, so that the keys are still checked."""
        if not condition:
            self.client.bed.record.add("broken", promise="saving", what=what)

    def expect_it_used_the_base(self) -> None:
        self.expect_saving(self.report()["base_version"], "the night did not use its base")


def partner_of(bed: Testbed, client: Client, node: Node) -> int:
    """A machine that shares parts with the node's, and whose loss as well would leave most of etcd."""
    parts = [part["machines"] for part in client.ls("t")["json"]["parts"] if node.name in part["nodes"]]
    shared = Counter(int(machine[1:]) for machines in parts for machine in machines)
    others = [machine for machine in bed.machines if machine != node.machine]
    others = [machine for machine in others if not (bed.has_etcd(machine) and bed.has_etcd(node.machine))]
    return max(others, key=shared.__getitem__)


def every_change(kind: str, packed: bool = False) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        chain = Chain(client, kind, packed=packed)
        changes = "appended unchanged edited passed_on doubled dropped rewritten moved edited packed lumped"
        for change in changes.split():
            report = chain.night(change)
            expect(report["base_version"] == report["version"] - 1, f"{change}: it did not use its base")
            if change in ("appended", "unchanged"):
                chain.expect_saving(report["files_reused"], f"{change}: it recognised no file")
                chain.expect_saving(
                    report["bytes"]["load"] < SIZE / 20, f"{change}: the files were uploaded again"
                )
        chain.night("renewed", share=1.3)  # the table is not the size that it was
        await_intact(client, "t")

    return play


def options_vary(shape: str) -> Scenario:
    """The files stay the same while the options change, so the base is not what the files would give."""

    def play(bed: Testbed, client: Client) -> None:
        chain = Chain(client, "local", "-u", shape=shape)
        keys = Random(0).sample(make_keys(chain.recipe), 200)
        for change, words, removed in (
            ("unchanged", "", []),
            ("headed", "", []),
            ("unchanged", "--skip-cdx-header", []),
            ("appended", "", []),
            ("unchanged", "-u", []),
            ("appended", "-u", []),
            ("appended", "", keys),
            ("appended", "", keys[:100]),
            ("unchanged", "--remove-prefix com,host2) --remove-prefix com,host1)/1", []),
            ("unchanged", "", []),
            ("rewritten", "-u --skip-cdx-header --part-size 100000", keys),
            ("unchanged", "--from-scratch", []),
        ):
            chain.start(change, *words.split(), removed=removed)
            chain.report()
            expect_table(client, "t", chain.job)

    return play


def merges_and_rollbacks(kind: str) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        chain = Chain(client, kind, "--keep", 3)
        keys = Random(0).sample(make_keys(chain.recipe), 200)
        chain.night("merge")
        chain.night("merge", "--remove-prefix", "com,host3)/1", removed=keys)
        # The files are those of the first night, but the table no longer is.
        chain.night("unchanged", share=0.2)
        chain.night("appended")
        sent = bed.network.sent_bytes()
        client.rollback("t")
        client.rollback("t")
        expect(bed.network.sent_bytes() - sent < SIZE / 20, "a rollback moved keys")
        client.cat("t")
        chain.night("unchanged", share=0.2)
        chain.night("merge", "-u")
        chain.night("merge")
        client.rollback("t")
        chain.night("rewritten", removed=keys)
        for version in client.versions("t"):
            client.cat("t", version=version)
            await_intact(client, f"t@{version}")
        client.rm("t")
        if kind != "dataset":
            await_no_files(bed)

    return play


def hostile(shape: str, size: int = SIZE) -> Scenario:
    """On keys that leave the bound little to spare, and with a holder paused every other night."""

    def play(bed: Testbed, client: Client) -> None:
        chain = Chain(client, "local", shape=shape, size=size)
        for turn, change in enumerate(("moved", "rewritten", "merge", "appended", "lumped", "renewed")):
            chain.start(change, "--detach")
            if turn % 2:
                with strike(bed, pause_machine, follower(bed), Random(0)):
                    time.sleep(5)
            chain.report()
            expect_table(client, "t", chain.job)

    return play


def ranges_by_heads(chain: Chain) -> set[str]:
    """Those of the latest night that are finished."""
    logs = "".join(map(chain.client.bed.log, chain.client.bed.nodes))
    return set(re.findall(rf"job {chain.job}: by heads: range (\d+)", logs))


def strike_between_ranges(chain: Chain, fault: Fault, start: Callable[[], object]) -> set[str]:
    """Strikes a holder as it syncs a range, once another range is finished. Returns all that were."""
    bed = chain.client.bed
    holder = follower(bed)

    def has_its_share() -> bool:
        parts = chain.client.ls("t")["json"]["parts"]
        return 4 * sum(holder.name in part["nodes"] for part in parts) >= len(parts)

    await_true(has_its_share, "a holder that was emptied to be filled again")
    with contextlib.ExitStack() as active:
        for machine in bed.machines:
            bed.network.cap(machine, 2)
        start()
        await_true(lambda: ranges_by_heads(chain), "a range to be finished", 0.005)
        with held([holder], "/scratch/"):
            await_true(holder.disk.sprung, "the holder to sync a range", 0.005)
            active.enter_context(strike(bed, fault, holder, Random(0)))
            finished = ranges_by_heads(chain)
        for machine in bed.machines:
            bed.network.cap(machine, LINK_MBIT)
        time.sleep(2)
    return finished


def bulky_nights(client: Client) -> tuple[Chain, list[tuple[str, Callable[[], Event]]]]:
    """A table, and three later nights with what starts each. The first two have a `--remove` list."""
    chain = Chain(client, "local", "--keep", 3, shape="bulky")
    keys = Random(0).sample(make_keys(chain.recipe), 20)
    chain.changes += ("appended",) * 15
    nights = (("appended", (), keys), ("tailed", (), keys), ("tailed", ("-u",), keys[:0]))
    return chain, [
        (change, functools.partial(chain.start, change, "--detach", *options, removed=removed))
        for change, options, removed in nights
    ]


def by_heads(fault: Fault | None) -> Scenario:
    """The new keys outweigh the bound, so the holders sort their ranges by heads, and store differences."""

    def play(bed: Testbed, client: Client) -> None:
        chain, nights = bulky_nights(client)
        for change, start in nights:
            if fault:
                finished = strike_between_ranges(chain, fault, start)
            else:
                start()
            client.await_everyone()
            chain.expect_it_used_the_base()
            expect_table(client, "t", chain.job)
            done = ranges_by_heads(chain)
            expect(done, f"{change}: no range went by heads")
            if fault:
                expect(finished < done, f"{change}: the fault came after the exchange")
            else:
                share = chain.bytes_in_all() / chain.first_bytes
                chain.expect_saving(share < (0.5 if change == "appended" else 1.2), f"{change} sent {share}")
        client.rollback("t")
        chain.start("unchanged")
        lose_power_and_machine(bed, client, 1, Random(0))
        for version in client.versions("t"):
            client.cat("t", version=version)

    return play


def lopsided_merge(megabytes: int) -> Scenario:
    """Its removals leave the base's prefixes unproven, and the first ranges need thrice their share."""

    def play(bed: Testbed, client: Client) -> None:
        chain = Chain(client, "local", shape="paired", size=24 << 20)
        recipe, removed = ("paired", 41, 3 * megabytes << 20), make_keys(chain.recipe)[:5]
        done = client.merge("t", recipe, "local", "--patience", "20s", changes=("narrowed",), removed=removed)
        expect(done["code"] == 0, "the merge did not commit")
        expect_table(client, "t", done["job"])

    return play


def most_is_removed(bed: Testbed, client: Client) -> None:
    """D is taken after removals, so these jobs have little more than the nodes' allowances to spend."""
    chain = Chain(client, "local", "--keep", 5, shape="tail")
    keys = make_keys(chain.recipe)
    for change in ("merge", "appended"):
        chain.start(change, removed=keys[100:])
        expect_table(client, "t", chain.job)
        client.rollback("t")
    client.submit("t", ("url", 61, SIZE), "local")
    for verb in ("merge", "submit"):
        client.submit(
            "t", ("cdx", 62, SIZE), "local", "--remove-prefix", "com,host", "--allow-empty", verb=verb
        )
        client.cat("t")
        client.rollback("t")


def a_month(bed: Testbed, client: Client) -> None:
    """Changes pile up beside the base and are folded into it, while the power fails every third night."""
    chain, dice = Chain(client, "local", size=SIZE // 2), Random(0)
    for night in range(30):
        chain.start(dice.choice(("merge", "appended", "rewritten", "moved")))
        if night % 3 == 2:
            time.sleep(dice.uniform(0, 1))
            with strike(bed, power_loss_everywhere, bed.leader(), dice):
                client.await_everyone()
        for version in client.versions("t")[-2:]:
            client.cat("t", version=version)
    await_repair(bed, client)
    lose_power_and_machine(bed, client, 2, dice)
    expect_table(client, "t", chain.job)


def merges_queue(bed: Testbed, client: Client) -> None:
    """The checker demands that each holds all before it."""
    client.submit("t", ("url", 40, SIZE), "local")
    with ThreadPoolExecutor(6) as pool:
        kinds = ("upload", "shared", "local") * 2
        merges = [pool.submit(client.merge, "t", ("url", 50 + n, 200_000), k) for n, k in enumerate(kinds)]
        await_true(lambda: any(merge.done() for merge in merges), "the first merge", 0.01)
        with strike(bed, pause_machine, bed.leader(), Random(0)):
            time.sleep(6)
    expect(max(client.versions("t")) == 7, "a merge is missing")
    client.cat("t")


def between_the_copies(change: str, fault: Fault) -> Scenario:
    """One holder is struck before it has synced its copy of the change. At commit its partner is lost."""

    def play(bed: Testbed, client: Client) -> None:
        chain, holder = Chain(client, "shared"), follower(bed)
        partner = partner_of(bed, client, holder)
        before = {path for node in bed.on(partner) for path in node.disk.files()}

        def partner_has_its_copy() -> bool:
            files = {path for node in bed.on(partner) for path in node.disk.files()} - before
            return any(p.parent.name != "scratch" and not p.name.startswith(("run", "source")) for p in files)

        with contextlib.ExitStack() as active:
            with held([holder], "/scratch/"):
                chain.start(change, "--detach")
                await_true(
                    lambda: holder.disk.sprung() and partner_has_its_copy(), "one copy of the change", 0.01
                )
                active.enter_context(strike(bed, fault, holder, Random(0)))
            time.sleep(1)
        bed.start(bed.nodes)
        chain.expect_it_used_the_base()
        lose_power_and_machine(bed, client, partner, Random(0))
        expect_table(client, "t", chain.job)

    return play


def holder_is_down(change: str) -> Scenario:
    """The night goes on from the other copies, and commits only once each part has two again."""

    def play(bed: Testbed, client: Client) -> None:
        chain, holder = Chain(client, "shared"), follower(bed)
        partner = partner_of(bed, client, holder)
        bed.destroy(holder.machine)
        chain.start(change)
        lose_power_and_machine(bed, client, partner, Random(0), holder.machine)
        chain.expect_it_used_the_base()
        expect_table(client, "t", chain.job)

    return play


def dataset_holder_is_down(bed: Testbed, client: Client) -> None:
    """A load that keeps the dataset's chunks ends only once those have two copies again."""
    recipe, holder = ("url", 40, SIZE), follower(bed)
    client.load(recipe)
    others = [machine for machine in bed.machines if machine != holder.machine]
    partner = min(others, key=bed.has_etcd)
    bed.destroy(holder.machine)
    client.load(recipe, changes=("appended",))
    lose_power_and_machine(bed, client, partner, Random(0), holder.machine)
    expect_table(client, "t", client.submit("t", recipe, "dataset", changes=("appended",))["job"])


def dataset_is_partly_lost(bed: Testbed, client: Client) -> None:
    """The files are the same, but loading them again must store them again."""
    recipe = ("url", 40, SIZE)
    client.load(recipe, True)
    with strike(bed, power_loss_everywhere, bed.leader(), Random(0)):
        bed.kill(bed.nodes)
        bed.record.add("fault", name="chunks_deleted", machines=list(bed.machines))
        chunks = [path for node in bed.nodes for path in node.disk.files() if path.name.startswith("chunk")]
        for path in chunks:
            if path.name == chunks[0].name:
                path.unlink()
    client.await_everyone()
    client.load(recipe, True)
    expect_table(client, "t", client.submit("t", recipe, "dataset")["job"])


def holder_missed_some_nights(restore: Fault | None) -> Scenario:
    """It returns with last week's disk, restored or because it was away, just as the next night begins."""

    def play(bed: Testbed, client: Client) -> None:
        chain, holder = Chain(client, "shared"), follower(bed)
        partner = partner_of(bed, client, holder)
        if restore:
            back_up(bed, holder.machine)
        else:
            bed.kill([holder])
        for change in ("rewritten", "merge", "appended"):
            chain.start(change)
        with strike(bed, restore or kill_node, holder, Random(0)):
            bed.start(bed.nodes)
        chain.start("rewritten")
        lose_power_and_machine(bed, client, partner, Random(0))
        chain.expect_it_used_the_base()
        expect_table(client, "t", chain.job)
        client.await_everyone()
        await_repair(bed, client)
        chain.start("moved")
        expect_table(client, "t", chain.job)

    return play


def base_is_damaged(change: str) -> Scenario:
    """Nobody has noticed yet. The night must not pass the damage on."""

    def play(bed: Testbed, client: Client) -> None:
        chain, holder, dice = Chain(client, "shared"), follower(bed), Random(0)
        partner = partner_of(bed, client, holder)
        bed.record.add("fault", name="rot_data", machines=[holder.machine])
        for path in 20 * holder.disk.files():
            with contextlib.suppress(FileNotFoundError):
                holder.disk.flip_bit(path, dice)
        chain.start(change)
        expect_table(client, "t", chain.job)
        await_repair(bed, client)
        lose_power_and_machine(bed, client, partner, Random(0))
        expect_table(client, "t", chain.job)

    return play


def removed(chain: Chain) -> None:
    chain.client.rm("t")


def rolled_back(chain: Chain) -> None:
    chain.client.rollback("t")


def replaced(chain: Chain) -> None:
    chain.client.submit("t", ("twin", 60, 100_000), "shared", "--keep", 1, "--detach")


def base_goes(change: str, how: Callable[[Chain], None]) -> Scenario:
    """A rebuild needs no base, so it must commit. A merge may fail instead."""

    def play(bed: Testbed, client: Client) -> None:
        chain = Chain(client, "local")
        chain.night("appended")
        holder = follower(bed)
        with held([holder], "/scratch/"):
            chain.start(change, "--detach")
            await_true(holder.disk.sprung, "the night to be under way", 0.01)
            how(chain)
            # Time for the base's files to be collected, if nothing holds them.
            time.sleep(5)
        for job in [event["job"] for event in bed.record.events if event["kind"] == "submit"][2:]:
            verdict = client.job("wait", job)
            expect(verdict["code"] == 0 or change == "merge", f"the rebuild failed: {verdict['errors']}")
            client.job("report", job)
        client.cat("t")
        lose_power_and_machine(bed, client, 1, Random(0))
        for version in client.versions("t"):
            client.cat("t", version=version)

    return play


def blackout(change: str, mode: str, machine: int) -> Scenario:
    """With `after-commit` the base is mirrored, and the new version must be so at commit."""

    def play(bed: Testbed, client: Client) -> None:
        chain = Chain(client, "local", "--mirror", mode)
        report = chain.start(change, "--mirror", mode)["json"]
        lose_power_and_machine(bed, client, machine, Random(1))
        expect_table(client, "t", chain.job)
        client.cat("t", version=1)
        if mode != "never":
            chain.expect_it_used_the_base()
            expect(report["mirror_state"] == "done", "a mirrored table fell back to being spread")

    return play


def struck_in_mid_night(change: str, fault: Fault, bait: str) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        chain = Chain(client, "local")
        for machine in bed.machines:
            bed.network.cap(machine, 2)
        with contextlib.ExitStack() as active, ThreadPoolExecutor(1) as pool:
            pending = pool.submit(chain.start, change, "--detach")
            with caught_at(bed, bait, PROGRESS_LIMIT_S) as caught:
                expect(caught, f"no node wrote {bait}")
                active.enter_context(strike(bed, fault, bed.leader(), Random(1)))
            time.sleep(5)
            active.close()
            client.await_everyone()
            pending.result()
        for machine in bed.machines:
            bed.network.cap(machine, LINK_MBIT)
        chain.expect_it_used_the_base()
        expect_table(client, "t", chain.job)
        chain.night("appended", share=0.2)

    return play


WAYS = ("merge", "appended", "rewritten")
CASES: dict[str, Scenario] = {f"night_chain_{kind}": every_change(kind) for kind in INPUT_KINDS}
CASES["night_holder_down_dataset"] = dataset_holder_is_down
CASES["night_dataset_partly_lost"] = dataset_is_partly_lost
CASES["night_chain_gzip"] = every_change("local", packed=True)
CASES |= {f"night_options_{shape}": options_vary(shape) for shape in ("url", "cdx", "hot")}
CASES |= {f"night_merges_{kind}": merges_and_rollbacks(kind) for kind in INPUT_KINDS}
CASES |= {f"night_{play.__name__}": play for play in (merges_queue, most_is_removed, a_month)}
CASES |= {f"night_lopsided_merge_of_{megabytes}_mb": lopsided_merge(megabytes) for megabytes in (4, 6, 7)}
CASES |= {f"night_hostile_{shape}": hostile(shape) for shape in ("tail", "stub", "twin", "huge", "ordered")}
CASES |= {"night_hostile_tiny": hostile("tiny", 2 << 20), "night_hostile_wide": hostile("tail", 4 * SIZE)}
CASES |= {
    f"night_holder_back_{f.__name__ if f else 'late'}": holder_missed_some_nights(f)
    for f in (None, *RESTORING)
}
CASES |= {
    f"night_by_heads_{f.__name__ if f else 'calm'}": by_heads(f)
    for f in (None, power_loss, empty_disk, reset_connections)
}
for turn, way in enumerate(WAYS):
    CASES[f"night_holder_down_{way}"] = holder_is_down(way)
    CASES[f"night_base_damaged_{way}"] = base_is_damaged(way)
    CASES |= {
        f"night_base_{how.__name__}_{way}": base_goes(way, how) for how in (removed, rolled_back, replaced)
    }
    CASES |= {f"night_blackout_{way}_{mode}": blackout(way, mode, turn) for mode in ("after-commit", "never")}
    for trouble in (power_loss, empty_disk, fail_fsync):
        CASES[f"night_one_copy_{way}_{trouble.__name__}"] = between_the_copies(way, trouble)
    for trouble in (power_loss_everywhere, cut_off, reset_connections):
        for moment, sign in (("commit", COMMIT), ("exchange", "/scratch/")):
            CASES[f"night_{moment}_{way}_{trouble.__name__}"] = struck_in_mid_night(way, trouble, sign)

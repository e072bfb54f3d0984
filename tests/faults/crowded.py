"""A seed's users and faults, with more users who take the other ways in and out."""

import mmap
import os
import shutil
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from .client import Client
from .faults import cut_pair, cut_pair_partly, strike
from .http_uploads import UPLOADED, uploader
from .inputs import USUAL_SHAPES, Recipe, as_text
from .load import USUAL_CHANGES, Load
from .nemesis import Nemesis
from .nights import lines_by_file
from .node_exports import EXPORTED, exporter
from .record import await_true
from .s3 import BUCKET, Bucket
from .scenarios import Scenario
from .seeded import run_under_load
from .testbed import Node, Testbed

SIZE = 3 << 20
ROUNDS = 8
SETTLING_S = 2.1  # a node remembers the digest of a file that is this old
User = Callable[[Load], None]


class S3Client(Client):
    def __init__(self, bed: Testbed, bucket: Bucket) -> None:
        super().__init__(bed)
        self.bucket = bucket

    def write_input(
        self, recipe: Recipe, kind: str, holders: Sequence[Node], changes: tuple[str, ...]
    ) -> list[object]:
        super().write_input(recipe, kind, holders, changes)
        self.bucket.mirror(self.folder_of(recipe), f"in/{recipe[1]}/")
        return ["--shared", f"s3://{BUCKET}/in/{recipe[1]}/*"]


class EditingClient(Client):
    """Its files are on a real disk. It edits those of even machines through mappings that stay open."""

    def __init__(self, bed: Testbed) -> None:
        super().__init__(bed)
        self.mappings: dict[int, mmap.mmap] = {}  # by inode

    def folder_of(self, recipe: Recipe) -> Path:
        return self.bed.inputs_on_disk / str(recipe[1])

    def edit_through_mapping(self, path: Path, data: bytes) -> None:
        if not path.exists() or len(old := path.read_bytes()) != len(data) or old == data:
            return
        with path.open("r+b") as file:
            if len(self.mappings.get(inode := os.fstat(file.fileno()).st_ino, b"")) != len(data):
                self.mappings[inode] = mmap.mmap(file.fileno(), 0)
        self.mappings[inode][:] = data
        self.bed.record.add("tally", what="edits through a mapping")

    def write_input(
        self, recipe: Recipe, kind: str, holders: Sequence[Node], changes: tuple[str, ...]
    ) -> list[object]:
        folder = self.folder_of(recipe)
        with self.bed.inputs_lock:
            for (at, number), lines in lines_by_file(recipe, len(holders), changes).items():
                if holders[at].machine % 2 == 0:
                    self.edit_through_mapping(folder / f"{holders[at].name}.{number}", as_text(lines))
        words = super().write_input(recipe, kind, holders, changes)
        now = self.bed.record.now
        settled = now() + SETTLING_S * (len(changes) % 4 != 3)
        await_true(lambda: now() >= settled, "the files to be old enough", 0.05)
        return words


def nightly(client: Client, table: str, kind: str, choices: Sequence[str]) -> User:
    def run(load: Load) -> None:
        dice = Random(f"{table} {load.seed}")
        recipe = (dice.choice(("url", "cdx", "page")), dice.getrandbits(48), SIZE)
        changes: tuple[str, ...] = ()
        client.must_succeed = load.client.must_succeed

        def loaded() -> bool:
            limit_s = dice.uniform(0.02, 0.3) if dice.random() < 0.2 else None
            local = dice.random() < 0.5
            done = client.load(recipe, local, changes=changes, must_succeed=False, kill_after_s=limit_s)
            return not done["code"]

        while not load.over.is_set():
            if kind == "dataset":
                await_true(loaded, "the dataset to be loaded")
            sure = client.must_succeed and kind != "local"
            done = client.submit(table, recipe, kind, changes=changes, must_succeed=sure)
            load.await_verdict(done["job"] or "")
            client.cat(table)
            reused = not done["code"] and done["json"]["files_reused"]
            outcome = "failed" if done["code"] else "reusing files" if reused else "sorting all files"
            client.bed.record.add("tally", what=f"nights of {table} {outcome}")
            changes += (dice.choice(choices),)

    return run


def play_with(load: Load, make_trouble: Callable[[], None]) -> None:
    client, bed = load.client, load.client.bed
    bucket = Bucket(bed.setup.out / "s3")
    edits = ("edited", "edited", "edited", "unchanged", "appended", "passed_on")
    users: dict[str, User] = {
        UPLOADED: uploader,
        EXPORTED: lambda load: exporter(load, bucket),
        "s3": nightly(S3Client(bed, bucket), "s3", "shared", USUAL_CHANGES),
        "edited-local": nightly(EditingClient(bed), "edited-local", "local", edits),
        "edited-shared": nightly(EditingClient(bed), "edited-shared", "shared", edits),
        "reloaded": nightly(Client(bed), "reloaded", "dataset", ("appended",) * 5 + ("unchanged", "edited")),
    }
    for changes in ((), ("appended",)):
        client.submit(EXPORTED, ("url", load.seed, SIZE), "shared", changes=changes)

    def trouble_among_users() -> None:
        with ThreadPoolExecutor(len(users)) as pool:
            running = [pool.submit(user, load) for user in users.values()]
            try:
                make_trouble()
            finally:
                load.over.set()
            client.await_everyone()
            for user in running:
                user.result()
        shutil.rmtree(bed.inputs_on_disk)

    run_under_load(load, trouble_among_users, users)


def seeded(seed: int) -> Scenario:
    """As with plain seeds, every third strikes one machine only, and every fourth ends no process."""

    def play(bed: Testbed, client: Client) -> None:
        lone = client.must_succeed = seed % 3 == 0
        nemesis = Nemesis(bed, seed, lone, seed % 4 == 0)
        nemesis.faults += [] if lone else [cut_pair_partly] * 3
        play_with(Load(client, seed, list(USUAL_SHAPES), SIZE // 3), lambda: nemesis.run(ROUNDS))

    return play


def bad_link(seed: int) -> Scenario:
    """One link is dead or lossy throughout. Calls must go round it, so reads and jobs must succeed."""

    def play(bed: Testbed, client: Client) -> None:
        load, dice = Load(client, seed, list(USUAL_SHAPES), SIZE // 3), Random(seed)
        node = bed.leader() if seed % 4 < 2 else dice.choice(bed.nodes)

        def make_trouble() -> None:
            with strike(bed, cut_pair_partly if seed % 2 else cut_pair, node, dice):
                load.over.wait(30)

        play_with(load, make_trouble)

    return play


CASES = {f"crowded_{seed}": seeded(seed) for seed in range(7100, 7124)}
CASES |= {f"crowded_bad_link_{seed}": bad_link(seed) for seed in range(7200, 7204)}
CLUSTERS = {name: ((4, 4), (6, 3), (5, 5), (7, 7), (8, 4))[turn % 5] for turn, name in enumerate(CASES)}

"""The nodes' input folders, changed night by night."""

import os
import shutil
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from .answers import add_up, summarize
from .shell import Command, run_pipeline
from .workload import Workload, hand_of

# The rig's nights, each with the night of `prefixsort gen` that has its keys.
GENERATED_AS = {
    "first": "first",
    "appended": "appended",
    "merge": "appended",
    "merge-remove": "rewritten",
    "rewritten": "rewritten",
    "moved": "moved",
    "unchanged": "unchanged",
    "new": "new",
}

# Given the nights so far, a node, and "keys", "added" or "removed": a command that prints those lines.
Source = Callable[[Sequence[str], int, str], Command]


def generated_nights(gen: Command) -> Source:
    def command(nights: Sequence[str], node: int, lines: str) -> Command:
        series = ",".join(GENERATED_AS[name] for name in nights)
        only = [] if lines == "keys" else ["--only", lines]
        return [*gen, "--nights", series, "--shard", str(node), *only]

    return command


def stored_nights(folder: Path, nodes: int) -> Source:
    return lambda nights, node, lines: ["cat", *hand_of(folder / str(len(nights)) / lines, node, nodes)]


@dataclass(frozen=True)
class Change:
    """What `merge` is given."""

    added: Path  # a pattern for --local
    removed: list[Path]


class NightlyInput:
    """Starts as `first`, in a folder of its own, and leaves alone the files that a night does not change."""

    def __init__(self, first: Workload, source: Source, nodes: int, gzip: bool, folder: Path):
        self.workload = replace(first, folder=folder)
        self._first = first
        self._source = source
        self._nodes = range(nodes)
        self._gzip = gzip
        self._nights: list[str] = []

    def advance(self, name: str) -> Change | None:
        self._nights.append(name)
        folder = self.workload.folder
        if name == "first" and not self._gzip:
            shutil.copytree(self._first.folder, folder, symlinks=True, dirs_exist_ok=True)
        elif GENERATED_AS[name] == "appended":
            self._write("added", folder, f"added-{len(self._nights)}")
        elif name != "unchanged":
            for path in folder.glob("n*/*"):
                path.unlink()
            self._write("keys", folder, "keys")
        if name != "first":
            readers: list[Command] = [["gzip", "-dcf", path] for path in folder.glob("n*/*")]
            self.workload = replace(self.workload, totals=add_up(summarize(readers)))
        if name == "merge":
            return Change(folder / "{node}" / f"added-{len(self._nights)}.*", [])
        if name == "merge-remove":
            self._write("added", folder / "change", "added")
            removed = self._write("removed", folder / "change", "removed")
            return Change(folder / "change/{node}/added.*", removed)
        return None

    def _write(self, lines: str, folder: Path, stem: str) -> list[Path]:
        def write_one(node: int) -> Path:
            path = folder / f"n{node}" / (stem + (".gz" if self._gzip else ".txt"))
            path.parent.mkdir(parents=True, exist_ok=True)
            packing = [["gzip", "-1n"]] if self._gzip else []
            run_pipeline([self._source(self._nights, node, lines), *packing], output=path)
            return path

        with ThreadPoolExecutor(min(16, os.cpu_count() or 1)) as pool:
            return list(pool.map(write_one, self._nodes))

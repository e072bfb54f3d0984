"""Runs the commands that a user would, and records each with what came back."""

import hashlib
import json
import os
import re
import select
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from .inputs import Recipe, as_text
from .nights import lines_by_file, write_file
from .record import PROGRESS_LIMIT_S, Event, await_true
from .testbed import Node, Testbed

INPUT_KINDS = ("upload", "dataset", "shared", "local")
MIRROR_MODES = ("after-commit", "before-commit", "never")
HEAD_BYTES = 700


def describe_keys(text: bytes) -> Event:
    last = text[text.rfind(b"\n", 0, -1) + 1 :].removesuffix(b"\n")
    ends = {"head": text[:HEAD_BYTES].hex(), "last": last[:HEAD_BYTES].hex()}
    return {"bytes": len(text), "sha1": hashlib.sha1(text).hexdigest()} | ends


def name_of(table: str, version: int | None) -> str:
    return table if version is None else f"{table}@{version}"


class Client:
    """While `must_succeed` is set, the cluster is healthy enough that the checker accepts no error."""

    def __init__(self, bed: Testbed) -> None:
        self.bed = bed
        self.must_succeed = True
        # The checker takes a table for exactly its input. tests/recorder checks what tables remember.
        self.undoes_removals = False

    def run(
        self,
        kind: str,
        *words: object,
        kill_after_s: float | None = None,
        meanwhile: Callable[[], object] | None = None,
        **fields: Any,
    ) -> Event:
        """`meanwhile` is called once the command has begun to print, while its full pipe holds it up."""
        arguments = list(map(str, words))
        fields = {"must_succeed": self.must_succeed, "start": self.bed.record.now()} | fields
        process = subprocess.Popen(
            [self.bed.setup.binary, *arguments],
            env=os.environ | {"PREFIXSORT_CLUSTER": str(self.bed.file)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        if meanwhile:
            select.select([process.stdout], [], [], PROGRESS_LIMIT_S)
            meanwhile()
        try:
            output, errors = process.communicate(timeout=kill_after_s or 2 * PROGRESS_LIMIT_S)
        except subprocess.TimeoutExpired:
            process.kill()
            output, errors = process.communicate()
            fields["killed" if kill_after_s else "hung"] = True
        fields |= {"code": process.returncode, "errors": errors.decode(errors="replace")}
        if "cat" in (kind, arguments[0]):
            fields |= describe_keys(output)
        elif process.returncode == 0 and output.startswith(b"{"):
            fields["json"] = json.loads(output)
        elif kind == "takedown" and output.strip().isdigit():
            fields["id"] = int(output)
        if kind == "submit":
            fields |= self._learn_job(arguments, output.decode() + fields["errors"])
        return self.bed.record.add(kind, words=arguments, **fields)

    @staticmethod
    def _learn_job(arguments: list[str], text: str) -> Event:
        found = re.search(r"(?:^|job |job status )([0-9a-f]{12})\b", text)
        # An upload gives way to an earlier job that has taken its request id meanwhile, and then names that.
        announced = re.findall(r"^job ([0-9a-f]{12})$", text, re.MULTILINE)
        learnt: Event = {"job": announced[-1] if len(announced) > 1 else found and found[1]}
        if "--report" in arguments:
            report = Path(arguments[arguments.index("--report") + 1])
            if report.exists() and report.read_text().endswith("}\n"):
                learnt["json"] = json.loads(report.read_text())
        # The report is then of the refusal, and not of the job that the message names.
        if "nothing was done: job" in text:
            learnt.pop("json", None)
        return learnt

    def folder_of(self, recipe: Recipe) -> Path:
        return self.bed.inputs / str(recipe[1])

    def write_input(
        self, recipe: Recipe, kind: str, holders: Sequence[Node], changes: tuple[str, ...]
    ) -> list[object]:
        """Makes the folder hold just that night's files, and returns the words that name them."""
        folder, files = self.folder_of(recipe), lines_by_file(recipe, len(holders), changes)
        paths = {(at, number): folder / f"{holders[at].name}.{number}" for at, number in files}
        with self.bed.inputs_lock:
            folder.mkdir(exist_ok=True)
            for path in set(folder.iterdir()) - set(paths.values()):
                path.unlink()
            for name, path in paths.items():
                write_file(path, files[name], changes)
            if kind == "local":
                self.bed.local_folders.add(folder)
                return ["--local", folder / "{node}.*"]
        return ["--shared", folder / "*"] if kind == "shared" else [*sorted(paths.values())]

    def load(
        self,
        recipe: Recipe,
        local: bool = False,
        *options: object,
        holders: Sequence[Node] = (),
        changes: tuple[str, ...] = (),
        **fields: Any,
    ) -> Event:
        source = self.write_input(recipe, "local" if local else "upload", holders or self.bed.nodes, changes)
        return self.run("load", "load", f"d{recipe[1]}", *source, *options, **fields)

    def submit(
        self,
        table: str,
        recipe: Recipe,
        kind: str,
        *options: object,
        verb: str = "submit",
        holders: Sequence[Node] = (),
        changes: tuple[str, ...] = (),
        removed: Sequence[bytes] = (),
        **fields: Any,
    ) -> Event:
        """A dataset must have been loaded from the same files. Only the `holders` get any."""
        holders = holders or self.bed.nodes
        source: list[object] = ["--dataset", f"d{recipe[1]}"]
        source = source if kind == "dataset" else self.write_input(recipe, kind, holders, changes)
        stamp = self.bed.record.now()
        if "--detach" not in options:
            options += ("--report", self.bed.root / f"report-{stamp}.json")
        if removed:
            options += ("--remove", path := self.bed.root / f"removed-{stamp}")
            path.write_bytes(as_text(list(removed)))
        self.undoes_removals |= verb == "merge" and bool({"--remove", "--remove-prefix"} & {*options})
        options += ("--undo-removals",) * (self.undoes_removals and verb == "submit")
        fields |= {"table": table, "recipe": recipe, "input": kind, "holders": len(holders)}
        fields["unmatched"] = (
            kind == "local" and len(holders) < len(self.bed.nodes) and "--nodes" not in options
        )
        fields |= {"changes": changes, "removed": [key.hex() for key in removed]}
        return self.run("submit", verb, table, *source, *options, **fields)

    def merge(self, table: str, recipe: Recipe, kind: str, *options: object, **fields: Any) -> Event:
        return self.submit(table, recipe, kind, *options, verb="merge", **fields)

    def job(self, action: str, job: str, *options: str, **fields: Any) -> Event:
        words = ["job", action, job, *options, *(["--json"] if action == "status" else [])]
        return self.run(action, *words, job=job, **fields)

    def cat(self, table: str, *options: object, version: int | None = None, **fields: Any) -> Event:
        return self.run(
            "cat", "cat", name_of(table, version), *options, table=table, version=version, **fields
        )

    def ls(self, table: str, version: int | None = None) -> Event:
        return self.run("ls", "ls", name_of(table, version), "--json", table=table, version=version)

    def versions(self, table: str) -> list[int]:
        listing = self.run("versions", "versions", table, "--json", table=table).get("json", {})
        return sorted(one["version"] for one in listing.get("versions", ()))

    def rollback(self, table: str, version: int | None = None) -> Event:
        words = ["rollback", table, *([version] if version else [])]
        return self.run("rollback", *words, table=table, version=version)

    def rm(self, table: str) -> Event:
        return self.run("rm", "rm", table, table=table)

    def take_down(self, table: str, prefixes: Sequence[str], keys: Sequence[bytes] = ()) -> Event:
        words: list[object] = [word for prefix in prefixes for word in ("--prefix", prefix)]
        if keys:
            words += ["--keys", path := self.bed.root / f"taken-down-{self.bed.record.now()}"]
            path.write_bytes(as_text(list(keys)))
        return self.takedown("add", table, *words, removed=[key.hex() for key in keys])

    def takedown(self, action: str, table: str, *words: object, **fields: Any) -> Event:
        return self.run("takedown", "takedown", action, table, *words, table=table, **fields)

    def poll(self, *words: object) -> Event:
        """A command's JSON, which is empty if it failed."""
        return self.run("poll", *words, "--json", must_succeed=False).get("json", {})

    def state_of(self, node: Node) -> str:
        return str(self.poll("cluster", "status")["nodes"][self.bed.nodes.index(node)]["state"])

    def await_everyone(self, but: str = "") -> None:
        def all_up() -> bool:
            self.bed.start(node for node in self.bed.nodes if node.name != but)
            status = self.poll("cluster", "status")
            wanted = [process for process in status["nodes"] + status["etcd"] if process.get("name") != but]
            return bool(status["leader"]) and all(process["state"] == "up" for process in wanted)

        await_true(all_up, "every node and etcd member to be up")
        if not but:
            self.bed.record.add("all_up")

    def await_two_copies(self) -> Event:
        """Returns the list of tables and datasets."""
        listing: Event = {}

        def safe() -> bool:
            listing.clear()
            listing.update(self.poll("ls"))
            return bool(listing) and not any(t["at_risk"] for t in listing["tables"] + listing["datasets"])

        await_true(safe, "every table to have two copies")
        return listing

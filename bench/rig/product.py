"""A prefixsort cluster: one node on each host of the testbed, or `cluster up` on loopback."""

import contextlib
import json
import re
import subprocess
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .nights import Change
from .shell import BenchError, Command, background, run, wait_until
from .testbed import Testbed
from .traffic import cpu_seconds
from .trial import Trial
from .workload import Workload

TABLE = "bench"


@dataclass(frozen=True)
class ProductOptions:
    nodes: int
    memory: str
    mirror: str
    optimize: str
    threads: int = 1
    backups: str = ""  # a root for input and output


@dataclass
class Product:
    name: str
    binary: Path
    options: ProductOptions
    testbed: Testbed | None
    workload: Workload
    work: Path
    change: Change | None = None  # if set, the next sort is a merge
    has_removed: bool = False  # a merge has, so a later night may bring a key back
    pids: list[int] = field(default_factory=list)  # of the nodes, once they are ready

    def on_client(self, command: Command) -> Command:
        return self.testbed.client.wrap(command) if self.testbed else command

    def command(self, *words: str | Path) -> Command:
        cluster = self.work / "cluster.json"
        return self.on_client(["env", f"PREFIXSORT_CLUSTER={cluster}", self.binary, *words])

    def can_merge(self) -> bool:
        return re.search(r"^\s+merge\s", run([self.binary, "--help"]), re.MULTILINE) is not None

    def start_nodes(self, stack: contextlib.ExitStack) -> None:
        """One on each host of the testbed, until the stack is closed."""
        assert self.testbed
        for index, host in enumerate(self.testbed.nodes):
            name = f"n{index}"
            command: Command = [self.binary, "node", "--cluster", self.work / "cluster.json", "--name", name]
            stack.enter_context(background(host.wrap_node(command), self.work / f"{name}.log"))

    def ask(self, *words: str) -> dict[str, Any]:
        """Runs a command that prints JSON."""
        answer: dict[str, Any] = json.loads(run(self.command(*words)))
        return answer

    def sort(self, trial: Trial) -> None:
        report = self.work / "report.json"
        choices = ["--mirror", self.options.mirror, "--optimize", self.options.optimize]
        job: Command = ["submit", TABLE, "--local", self.workload.folder / "{node}" / "*"]
        if self.change:
            removals = [f"--remove={path}" for path in self.change.removed]
            job = ["merge", TABLE, "--local", self.change.added, *removals]
            self.has_removed |= bool(removals)
        elif self.has_removed and "--undo-removals" in run([self.binary, "submit", "--help"]):
            choices.append("--undo-removals")
        trial.cpu_seconds = -cpu_seconds(self.pids)
        run(self.command(*job, "--report", report, *choices))
        trial.commit_cpu_seconds = trial.cpu_seconds + cpu_seconds(self.pids)
        trial.report = json.loads(report.read_text())

    def settle(self, trial: Trial) -> bool:
        assert trial.report and trial.cpu_seconds is not None
        mirrors_later = self.options.mirror == "after-commit"
        if mirrors_later:
            run(self.command("job", "wait", str(trial.report["job"]), "--mirrored"))
        trial.cpu_seconds += cpu_seconds(self.pids)
        trial.final_report = json.loads(run(self.command("job", "report", str(trial.report["job"]))))
        if re.search(r"^\s+explain\s", run([self.binary, "job", "--help"]), re.MULTILINE):
            trial.explanation = run(self.command("job", "explain", str(trial.report["job"])))
        return mirrors_later

    def part_readers(self) -> Sequence[Command]:
        parts = json.loads((self.work / "report.json").read_text())["parts"]
        return [self.command("cat", TABLE, "--part", str(part)) for part in range(parts)]

    def disk_bytes(self) -> list[int]:
        """Of each node's folder, without etcd's. A file with several names counts once."""
        status = self.ask("cluster", "status", "--json")
        skipped = [f"--exclude={member['dir']}" for member in status["etcd"]]
        # `du` fails if a file goes while it walks, but still counts the rest.
        walks = [["du", "-sB1", *skipped, node["dir"]] for node in status["nodes"]]
        outputs = [subprocess.run(walk, capture_output=True, check=False).stdout for walk in walks]
        return [int(output.split()[0]) for output in outputs]

    def is_ready(self) -> bool:
        try:
            status = json.loads(run(self.command("cluster", "status", "--json")))
        except BenchError:
            return False
        self.pids = [node.get("pid") for node in status["nodes"]]
        # A node's id comes with its first heartbeat, which may follow its being up.
        return all(self.pids) and all(member["state"] == "up" for member in status["nodes"] + status["etcd"])


@contextlib.contextmanager
def start_product(product: Product, racks: int = 0) -> Iterator[Product]:
    work = product.work
    shared: list[str | Path] = ["--dir", work, "--memory", product.options.memory]
    shared += ["--threads", str(product.options.threads)]
    shared += ["--input-root", product.workload.source, "--input-root", product.workload.folder]
    if product.options.backups:
        shared += ["--input-root", product.options.backups, "--output-root", product.options.backups]
    with contextlib.ExitStack() as stack:
        if product.testbed:
            hosts = work / "hosts"
            with hosts.open("w") as lines:
                for index, node in enumerate(product.testbed.nodes):
                    rack = index * racks // len(product.testbed.nodes)
                    print(node.address, f"rack=r{rack}" if racks else "", file=lines)
            run(product.command("cluster", "init", "--hosts", hosts, "--data-dir", work / "data", *shared))
            product.start_nodes(stack)
        else:
            run(product.command("cluster", "up", "--nodes", str(product.options.nodes), *shared))
            stack.callback(run, product.command("cluster", "down"))
        wait_until(product.is_ready, "the cluster to come up")
        yield product

"""A prefixsort cluster: one node on each host of the testbed, or `cluster up` on loopback."""

import contextlib
import json
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .shell import BenchError, Command, background, run, wait_until
from .testbed import Testbed
from .trial import Trial
from .workload import Workload

TABLE = "bench"


@dataclass(frozen=True)
class ProductOptions:
    nodes: int
    memory: str
    mirror: str
    optimize: str


@dataclass
class Product:
    name: str
    binary: Path
    options: ProductOptions
    testbed: Testbed | None
    workload: Workload
    work: Path

    def command(self, *words: str | Path) -> Command:
        command: Command = ["env", f"PREFIXSORT_CLUSTER={self.work / 'cluster.json'}", self.binary, *words]
        return self.testbed.client.wrap(command) if self.testbed else command

    def start_nodes(self, stack: contextlib.ExitStack) -> None:
        """One on each host of the testbed, until the stack is closed."""
        assert self.testbed
        for index, host in enumerate(self.testbed.nodes):
            name = f"n{index}"
            command: Command = [self.binary, "node", "--cluster", self.work / "cluster.json", "--name", name]
            stack.enter_context(background(host.wrap(command), self.work / f"{name}.log"))

    def ask(self, *words: str) -> dict[str, Any]:
        """Runs a command that prints JSON."""
        answer: dict[str, Any] = json.loads(run(self.command(*words)))
        return answer

    def sort(self, trial: Trial) -> None:
        report = self.work / "report.json"
        choices = ["--mirror", self.options.mirror, "--optimize", self.options.optimize]
        shards = self.workload.folder / "{node}" / "*"
        run(self.command("submit", TABLE, "--local", shards, "--report", report, *choices))
        trial.report = json.loads(report.read_text())

    def settle(self, trial: Trial) -> bool:
        assert trial.report
        mirrors_later = self.options.mirror == "after-commit"
        if mirrors_later:
            run(self.command("job", "wait", str(trial.report["job"]), "--mirrored"))
        trial.final_report = json.loads(run(self.command("job", "report", str(trial.report["job"]))))
        return mirrors_later

    def part_readers(self) -> Sequence[Command]:
        parts = json.loads((self.work / "report.json").read_text())["parts"]
        return [self.command("cat", TABLE, "--part", str(part)) for part in range(parts)]

    def discard(self) -> None:
        run(self.command("rm", TABLE))

    def is_ready(self) -> bool:
        try:
            status = json.loads(run(self.command("cluster", "status", "--json")))
        except BenchError:
            return False
        return all(member["state"] == "up" for member in status["nodes"] + status["etcd"])


@contextlib.contextmanager
def start_product(product: Product) -> Iterator[Product]:
    work = product.work
    shared: list[str | Path] = ["--dir", work, "--memory", product.options.memory, "--threads", "1"]
    shared += ["--input-root", product.workload.source, "--input-root", product.workload.folder]
    with contextlib.ExitStack() as stack:
        if product.testbed:
            hosts = ",".join(node.address for node in product.testbed.nodes)
            run(product.command("cluster", "init", "--hosts", hosts, "--data-dir", work / "data", *shared))
            product.start_nodes(stack)
        else:
            run(product.command("cluster", "up", "--nodes", str(product.options.nodes), *shared))
            stack.callback(run, product.command("cluster", "down"))
        wait_until(product.is_ready, "the cluster to come up")
        yield product

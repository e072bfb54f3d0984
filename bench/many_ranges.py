"""What small changes, a night, an election and a repair cost on a table of very many ranges.

The table is small, but is cut as finely as a huge one, so it has as many ranges, files and versions. The
first program builds it, and each then gets a copy of its folders. Every table and its D are checked.
"""

import argparse
import contextlib
import json
import math
import os
import shutil
import signal
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from bench.rig.answers import Summary, add_up, check_parts, summarize
from bench.rig.product import TABLE, Product, ProductOptions, start_product
from bench.rig.shell import BUILD, BenchError, run, run_pipeline, wait_until
from bench.rig.workload import Workload
from bench.small_merges import NODES, generate

BYTES_PER_RANGE = 3000
# A range of real size has prefixes that pay for its share of the byte bound. Here the repeats of one long key
# do, since they count whole in D and take no room.
BALLAST_KEY_BYTES = 64 << 10
STEPS = ["add", "remove", "prefix", "night", "election", "loss", "repair"]


def process_seconds(pids: list[int]) -> float:
    """Their CPU time, by the clocks that clock_getcpuclockid(3) would name."""
    return sum(time.clock_gettime((~pid << 3) | 2) for pid in pids)


def thread_seconds(pids: list[int], name: str) -> float:
    total_ns = 0
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").glob("*")):
        with contextlib.suppress(OSError):  # it has ended
            if (task / "comm").read_text().strip() == name:
                total_ns += int((task / "schedstat").read_text().split()[0])
    return total_ns / 1e9


@dataclass
class Table:
    product: Product
    given: list[Summary]
    sample: list[str]  # keys of the table, one from each range

    @property
    def inputs(self) -> Path:
        return self.product.workload.folder

    def job(self, verb: str, *words: str | Path) -> None:
        run(self.product.command(verb, TABLE, "--report", self.product.work / "report.json", *words))

    def await_rest(self) -> None:
        """Until the leader and the holders have done all that the last step left to do."""
        for _ in range(600):
            before = thread_seconds(self.product.pids, "leader"), thread_seconds(self.product.pids, "job")
            time.sleep(0.6)
            after = thread_seconds(self.product.pids, "leader"), thread_seconds(self.product.pids, "job")
            if max(now - then for now, then in zip(after, before, strict=True)) < 0.01:
                return

    def cost(self, action: Callable[[], None]) -> list[float]:
        """Seconds; and CPU seconds of all nodes until then, and of the leader's thread until it rests."""
        pids = self.product.pids
        before = time.monotonic(), process_seconds(pids), thread_seconds(pids, "leader")
        action()
        seconds, cpu = time.monotonic() - before[0], process_seconds(pids) - before[1]
        self.await_rest()
        leading = thread_seconds(pids, "leader") - before[2]
        return [seconds, cpu, leading if leading >= 0 else math.nan]  # the leader has changed

    def add_line(self, number: int) -> None:
        (path := self.inputs / "line").write_text(f"{self.sample[number * 7919 % len(self.sample)]}/new\n")
        self.job("merge", path)

    def add(self, number: int) -> list[float]:
        cost = self.cost(lambda: self.add_line(number))
        self.given += summarize([["cat", self.inputs / "line"]])
        return cost

    def take_away(self, matching: list[str], *words: str | Path) -> list[float]:
        gone = summarize([self.product.command("cat", TABLE, *matching)])[0]
        self.given.append(Summary(-gone.keys, -gone.bytes, -gone.digest, True, "", "", 0, 0, 0))
        return self.cost(lambda: self.job("merge", "/dev/null", *words))

    def remove(self, number: int) -> list[float]:
        key = self.sample[number * 104729 % len(self.sample)]
        (path := self.inputs / "gone").write_text(f"{key}\n")
        return self.take_away(["--from", key, "--to", f"{key}\x01"], "--remove", path)

    def prefix(self, number: int) -> list[float]:
        """What ten neighbouring ranges share."""
        runs = zip(self.sample, self.sample[10:], strict=False)
        shared = [os.path.commonprefix(ends) for ends in runs]
        prefixes = sorted(set(shared), key=lambda text: (-len(text), text))
        prefix = prefixes[number * len(prefixes) // 200]
        return self.take_away(["--prefix", prefix], "--remove-prefix", prefix)

    def night(self, number: int) -> list[float]:
        """Three keys for each range, so that nearly all change."""
        folder = self.inputs / f"night-{number}"
        self.given += generate(self.product.binary, folder, 300 * len(self.sample), 2000 + len(self.given))
        cost = self.cost(lambda: self.job("merge", "--shared", folder / "*"))
        shutil.rmtree(folder)
        return cost

    def start(self) -> None:
        run(self.product.command("cluster", "up", "--dir", self.product.work))
        wait_until(self.product.is_ready, "the nodes to start", 600)

    def election(self, number: int, restarts: bool = True) -> list[float]:
        """From the death of the leader until a merge has committed."""
        status = self.product.ask("cluster", "status", "--json")
        pid = next(node["pid"] for node in status["nodes"] if node["name"] == status["leader"])
        others = [other for other in self.product.pids if other != pid]
        began, cpu = time.monotonic(), process_seconds(others)
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{pid}/exe").exists(), "the leader to end")
        if restarts:
            time.sleep(0.3)  # its other threads may still hold the folder's lock
            self.start()
        self.add_line(1000 + number)
        pids = self.product.pids if restarts else others
        cost = [time.monotonic() - began, process_seconds(pids) - cpu, thread_seconds(pids, "leader")]
        self.given += summarize([["cat", self.inputs / "line"]])
        self.await_rest()
        return cost

    def loss(self, number: int) -> list[float]:
        """The leader stays dead, so the merge also waits for second copies of that node's ranges."""
        cost = self.election(number + 100, restarts=False)
        self.start()
        self.await_rest()
        return cost

    def repair(self, _: int) -> list[float]:
        """From the start with one node's files deleted, until all have two copies again."""

        def is_whole() -> bool:
            time.sleep(0.5)
            table = self.product.ask("ls", "--json")["tables"][0]
            return bool(table["mirrored"]) and table["at_risk"] == 0

        node = self.product.ask("cluster", "status", "--json")["nodes"][-1]
        run(self.product.command("cluster", "down"))
        shutil.rmtree(Path(node["dir"]) / "data")
        self.start()
        return self.cost(lambda: wait_until(is_whole, "the repair", 3600))

    def check(self) -> None:
        self.add(999)  # for a report of the current version
        reported = json.loads((self.product.work / "report.json").read_text())["distinguishing_prefix_sum"]
        if check_parts([self.product.command("cat", TABLE)], add_up(self.given)) != reported:
            raise BenchError("wrong answer: the report has another D than the table")


def build(product: Product, ranges: int, versions: int) -> Table:
    inputs = product.workload.folder
    given = generate(product.binary, inputs / "keys", ranges * BYTES_PER_RANGE, 1000)
    keys = add_up(given).keys
    splitters = inputs / "splitters"
    thin = ["awk", f"NR % {keys // ranges} == 0 && length < 200"]
    sort = ["env", "LC_ALL=C", "sort", "-u"]
    run_pipeline([["cat", *(inputs / "keys").iterdir()], sort, thin], splitters)
    ballast = ["awk", f'BEGIN {{ for (k = "~"; length(k) < {BALLAST_KEY_BYTES}; ) k = k k;'
               f" for (n = 0; n < {ranges // NODES}; ++n) print k }}"]  # fmt: skip
    for node in range(NODES):
        run_pipeline([ballast, ["zstd", "-1"]], inputs / "keys" / f"ballast-{node}.zst")
    given += summarize([ballast]) * NODES
    table = Table(product, given, splitters.read_text().splitlines())
    os.environ["PREFIXSORT_SPLITTERS"] = str(splitters)
    with start_product(product):
        del os.environ["PREFIXSORT_SPLITTERS"]
        options = ["--mirror", "before-commit", "--part-size", "1G", "--keep", str(max(2, versions))]
        table.job("submit", "--shared", inputs / "keys" / "*", *options)
        shutil.rmtree(inputs / "keys")
        for number in range(1, versions):
            table.night(number)
        table.await_rest()
    return table


def measure(table: Table, options: argparse.Namespace) -> None:
    try:
        table.start()
        table.add(998)  # copied files have no checks on record, so this one reads all that it rests on
        for step in options.steps:
            repeats = options.repeats if step in ("add", "remove", "prefix") else 1
            costs = [getattr(table, step)(number) for number in range(1, repeats + 1)]
            seconds, cpu, leading = (statistics.median(cost[at] for cost in costs) for at in range(3))
            print(f"    {step}: {seconds:.2f} s (at worst {max(costs)[0]:.2f}),", end=" ")
            print(f"{cpu:.2f} s of CPU, {leading:.3f} s of the leader's thread", flush=True)
        table.check()
    finally:
        run(table.product.command("cluster", "down"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranges", type=int, nargs="+", default=[1000, 5400, 93000])
    parser.add_argument("--versions", type=int, default=2, help="each but the first is a night")
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS)
    parser.add_argument("--repeats", type=int, default=5, help="of the small changes")
    parser.add_argument("--binary", type=Path, nargs="+", default=[BUILD / "prefixsort"], help="oldest first")
    options = parser.parse_args()
    for ranges in options.ranges:
        with TemporaryDirectory() as folder:
            inputs, work, saved = (Path(folder) / name for name in ("inputs", "cluster", "saved"))
            choices = ProductOptions(NODES, "8G", "before-commit", "bytes", threads=2)
            workload = Workload(inputs, inputs, add_up([]), 0)
            product = Product("", options.binary[0].resolve(), choices, None, workload, work)
            built = build(product, ranges, options.versions)
            print(f"{len(built.sample) + 1} ranges, {options.versions} versions", flush=True)
            work.rename(saved)
            for binary in options.binary:
                print(f"  {binary}", flush=True)
                run(["cp", "-a", saved, work])
                product.binary = binary.resolve()
                measure(Table(product, list(built.given), built.sample), options)
                shutil.rmtree(work)


if __name__ == "__main__":
    main()

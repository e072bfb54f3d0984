"""Builds a table of captures a day at a time, with look-ups going on, and measures it at each size.

Every look-up is checked. So are the table's count, digest, order and D at the end.
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.parse import urlencode

from bench.rig.answers import Summary, add_up, check_parts, summarize
from bench.rig.product import TABLE, Product, ProductOptions, start_product
from bench.rig.shell import BUILD, BenchError, run, wait_until
from bench.rig.traffic import cpu_seconds
from bench.rig.workload import Workload
from bench.small_merges import NODES, await_quiet, counters, generate, io_bytes, print_medians, run_job


class Archive:
    def __init__(self, product: Product, keys: Path) -> None:
        self.product, self.keys = product, keys
        self.given: list[Summary] = []
        self.lines: list[bytes] = []  # some of those that are committed

    def add_day(self, size: int) -> list[float]:
        verb = "merge" if self.given else "submit"
        self.given += generate(self.product.binary, self.keys, size, len(self.given), "captures")
        lines = run(["head", "-qn", "100", *self.keys.iterdir()]).encode().splitlines()
        costs = run_job(self.product, verb, self.keys, "--keep=1")
        self.lines += lines
        return costs

    def look_up(self, enough: threading.Event, pause_s: float) -> list[float]:
        """Returns the milliseconds of each, and makes at least one. Three in ten find nothing."""
        config = json.loads((self.product.work / "cluster.json").read_text())
        token = (self.product.work / config["secrets"] / "token").read_text().strip()
        connection = http.client.HTTPConnection(config["nodes"][1]["http_address"])
        times: list[float] = []
        while not times or not enough.wait(pause_s):
            line, misses, began = random.choice(self.lines), random.random() < 0.3, time.monotonic()
            query = urlencode({"prefix": line + b"\x01" if misses else line, "limit": 1})
            path = f"/v1/tables/{TABLE}/keys?{query}"
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
            if (answer := connection.getresponse().read()) != (b"" if misses else line + b"\n"):
                raise BenchError(f"wrong answer for {line!r}: {answer!r}")
            times.append(1000 * (time.monotonic() - began))
        return times

    @contextlib.contextmanager
    def looking_up(self, what: str, pause_s: float = 0.02) -> Iterator[list[float]]:
        enough, times = threading.Event(), list[float]()
        with ThreadPoolExecutor() as pool:
            reader = pool.submit(self.look_up, enough, pause_s)
            try:
                yield times
            finally:
                enough.set()
        times += sorted(reader.result())
        print(f"  {len(times)} look-ups {what}, ms: median {statistics.median(times):.1f},", end=" ")
        print(f"99th percentile {times[len(times) * 99 // 100]:.0f}, longest {times[-1]:.0f}", flush=True)

    def grow(self, size: int, day_bytes: int) -> None:
        had, before = add_up(self.given).bytes, counters(self.product)
        written = io_bytes(self.product, "write_bytes")
        with self.looking_up("while it grew"):
            while add_up(self.given).bytes < size:
                costs = self.add_day(day_bytes)
                text, disk = add_up(self.given).bytes / 1e9, sum(self.product.disk_bytes()) / 1e9
                print_medians(f"a day, to {text:.0f} GB in {disk:.1f} GB of disk", [costs])
            await_quiet(self.product)
        added = add_up(self.given).bytes - had
        cpu, written = counters(self.product)[1] - before[1], io_bytes(self.product, "write_bytes") - written
        print(f"  a GB, with compaction: {cpu * 1e9 / added:.1f} s of CPU, {written / added:.2f} GB written")

    def add_line(self) -> list[float]:
        self.keys.mkdir()
        (self.keys / "line").write_bytes(random.choice(self.lines).replace(b" 202", b" 203", 1) + b"\n")
        self.given += summarize([["cat", self.keys / "line"]])
        return run_job(self.product, "merge", self.keys)

    def time_uncached(self, what: str, merge: Callable[[], list[float]]) -> None:
        await_quiet(self.product)
        for path in self.product.work.glob("n*/data/*/*"):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        before = io_bytes(self.product, "read_bytes")
        costs = merge()
        megabytes = (io_bytes(self.product, "read_bytes") - before) / 1e6
        print_medians(f"{what} uncached, {megabytes:.1f} MB from the disk", [costs])

    def time_nights(self) -> None:
        print_medians("one line", [self.add_line() for _ in range(5)])
        self.time_uncached("one line", self.add_line)
        had, written = add_up(self.given), io_bytes(self.product, "write_bytes")
        runs = [self.add_day(had.bytes * 3 // 1000) for _ in range(3)]
        megabytes = (io_bytes(self.product, "write_bytes") - written) / 3e6
        print_medians(f"0.3%, {megabytes:.0f} MB written", runs, (add_up(self.given).keys - had.keys) // 3)
        self.time_uncached("0.3%", lambda: self.add_day(had.bytes * 3 // 1000))
        await_quiet(self.product)

    def measure_at_rest(self) -> None:
        before = cpu_seconds(self.product.pids)
        time.sleep(5)
        idle = cpu_seconds(self.product.pids) - before
        with self.looking_up("at rest", 0) as times:
            time.sleep(5)
        each_us = (cpu_seconds(self.product.pids) - before - 2 * idle) * 1e6 / len(times)
        print(f"  {each_us:.0f} us of CPU a look-up; idle nodes use {idle / 5:.3f} cores")
        status = self.product.ask("cluster", "status", "--json")
        for node in status["nodes"]:
            words = Path(f"/proc/{node['pid']}/status").read_text().split()
            now, peak = (int(words[words.index(name) + 1]) >> 10 for name in ("VmRSS:", "VmHWM:"))
            name = "the leader" if node["name"] == status["leader"] else node["name"]
            print(f"  {name}: {node['files']} files, {node['stored_bytes'] / 1e9:.2f} GB;", end=" ")
            print(f"{now} MiB of memory, at most {peak}", flush=True)

    def start_nodes(self) -> None:
        run(self.product.command("cluster", "up", "--dir", self.product.work))
        wait_until(self.product.is_ready, "the nodes to start")

    def time_restart(self) -> None:
        for pid in self.product.pids:
            os.kill(pid, signal.SIGKILL)
        programs = [Path(f"/proc/{pid}/exe") for pid in self.product.pids]
        wait_until(lambda: not any(path.exists() for path in programs), "the nodes to end")
        time.sleep(1)  # their other threads may still hold the folders' locks
        began, at_once = time.monotonic(), threading.Event()
        self.start_nodes()
        at_once.set()
        self.look_up(at_once, 0)
        print(f"  all nodes killed: {time.monotonic() - began:.1f} s from their start to an answer")

    def time_repair(self) -> None:
        def is_whole() -> bool:
            table = self.product.ask("ls", "--json")["tables"][0]
            return bool(table["mirrored"]) and table["at_risk"] == 0

        node = self.product.ask("cluster", "status", "--json")["nodes"][-1]
        run(self.product.command("cluster", "down"))
        shutil.rmtree(Path(node["dir"]) / "data")
        self.start_nodes()
        before = counters(self.product)
        with self.looking_up("during a repair"):
            wait_until(is_whole, "the repair", 3600)
        seconds, cpu, _ = (now - then for now, then in zip(counters(self.product), before, strict=True))
        print(f"  a node's files lost: {node['stored_bytes'] / 1e6 / seconds:.0f} MB/s,", end=" ")
        print(f"{seconds:.1f} s, {cpu:.1f} s of CPU", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, nargs="+", default=[6, 25, 100], help="where to measure")
    parser.add_argument("--day-megabytes", type=int, default=2000)
    parser.add_argument("--memory", default="240M", help=f"of each of the {NODES} nodes")
    parser.add_argument("--binary", type=Path, default=BUILD / "prefixsort")
    parser.add_argument("--input-disk", help="a folder, such as /dev/shm")
    options = parser.parse_args()
    with TemporaryDirectory(dir=options.input_disk) as inputs, TemporaryDirectory() as folder:
        work, choices = Path(folder), ProductOptions(NODES, options.memory, "after-commit", "bytes")
        workload = Workload(Path(inputs), Path(inputs), add_up([]), 0)
        product = Product("", options.binary.resolve(), choices, None, workload, work / "cluster")
        with start_product(product):
            archive = Archive(product, Path(inputs) / "keys")
            archive.add_day(options.day_megabytes * 10**6)
            for gigabytes in options.gigabytes:
                print(f"{gigabytes:g} GB", flush=True)
                archive.grow(int(gigabytes * 1e9), options.day_megabytes * 10**6)
                archive.time_nights()
                archive.measure_at_rest()
                archive.time_restart()
                archive.time_repair()
            report = json.loads((product.work / "report.json").read_text())
            prefix_sum = check_parts(product.part_readers(), add_up(archive.given), NODES)
            if prefix_sum != report["distinguishing_prefix_sum"]:
                raise BenchError("wrong answer: the report has another D than the table")
            print(f"read back exact: {add_up(archive.given)}, in {report['parts']} parts")


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Times look-ups on one-core nodes, with uneven traffic and 30% misses, and checks every answer.

INPUT is a folder of CDXJ files, as from `prefixsort gen captures --bytes 600M --shards 4 -o INPUT`.
Run it as `python3 -m bench.lookup_bench`, after building `lookup_load`.
"""

import argparse
import contextlib
import itertools
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.appends import write
from bench.read_bench import PROGRAM
from bench.rig.answers import add_up
from bench.rig.product import Product, ProductOptions, start_product
from bench.rig.shell import Command, run, wait_until
from bench.rig.testbed import Links, build_testbed
from bench.rig.traffic import cpu_seconds
from bench.rig.workload import Workload

LOAD = PROGRAM.with_name("lookup_load")


@contextlib.contextmanager
def paused(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


class Bench:
    """Each method that is listed in CASES is one. They run in that order, on one table."""

    CASES = ("plain", "cat", "cold", "leader", "night", "flood", "deltas", "takedowns", "posts", "down")

    def __init__(self, options: argparse.Namespace, product: Product) -> None:
        self.options, self.product = options, product
        self.lines = self.visible = product.work / "lines"
        run([options.binary, "sort", *options.input.iterdir(), "-o", self.lines])
        self.submit("t", options.input)
        self.nodes = product.ask("cluster", "status", "--json")["nodes"]

    def submit(self, table: str, folder: Path) -> float:
        start = time.monotonic()
        job = run(self.product.command("submit", table, "--shared", folder / "*", "--detach")).strip()
        run(self.product.command("job", "wait", job, "--mirrored"))
        return time.monotonic() - start

    def load(self, title: str, without: str = "", **settings: object) -> None:
        secrets = self.product.work / "secrets"
        nodes = [node for node in self.nodes if node["name"] != without]
        usual: dict[str, object] = {"lines": self.lines, "expect": self.visible, "token": secrets / "token"}
        usual |= {"hosts": ",".join(node["http_address"] for node in nodes), "seed": time.time_ns() % 10**6}
        usual |= {"clients": self.options.clients, "seconds": self.options.seconds}
        usual |= {"ca": secrets / "ca.pem"} if self.product.testbed else {}
        command: Command = [LOAD, *(f"{name}={value}" for name, value in (usual | settings).items())]
        pids = [node["pid"] for node in nodes]
        before = cpu_seconds(pids)
        result = json.loads(run(self.product.on_client(command)))
        cpu_us = 1e6 * (cpu_seconds(pids) - before) / result["requests"]
        text = "{per_s} a second, {failed} refused; ms: median {p50}, 99th percentile {p99}, longest {max}"
        print(f"{title}: {cpu_us:.0f} µs of CPU each, {text.format(**result)}", flush=True)

    def both_routes(self, title: str) -> None:
        self.load(f"{title}, /keys")
        self.load(f"{title}, /cdx", mode="cdx")

    def plain(self) -> None:
        self.both_routes("plain")
        self.load("plain, at 1,000 a second", rate=1000)

    def cat(self) -> None:
        seconds = []
        for prefix in run([LOAD, f"lines={self.lines}", "mode=print", "count=200"]).splitlines():
            start = time.monotonic()
            answer = run(self.product.command("cat", "t", "--prefix", prefix))
            seconds.append(time.monotonic() - start)
            command = ["env", "LC_ALL=C", "look", prefix, str(self.visible)]
            if answer != subprocess.run(command, capture_output=True, text=True, check=False).stdout:
                raise SystemExit(f"a wrong answer for {prefix!r}")
        print(f"cat --prefix: median {1000 * statistics.median(seconds):.1f} ms")

    def cold(self) -> None:
        """As on a table far larger than memory, nearly every block comes from the disk."""
        files = [path for node in self.nodes for path in Path(node["dir"]).glob("data/*/segment-*")]
        with ThreadPoolExecutor() as pool:
            loading = pool.submit(self.load, "uncached, even traffic", zipf=0)
            while not loading.done():
                for path in files:
                    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                time.sleep(0.02)
            loading.result()

    def leader(self) -> None:
        name = self.product.ask("cluster", "status", "--json")["leader"]
        pid = next(node["pid"] for node in self.nodes if node["name"] == name)
        with ThreadPoolExecutor() as pool:
            loading = pool.submit(self.load, "the leader is paused", name, rate=1000, seconds=15)
            time.sleep(5)
            with paused(pid):
                loading.result()
        wait_until(self.product.is_ready, "the old leader to return")

    def beside_nights(self, title: str, without: str = "", **settings: object) -> None:
        def night() -> float:
            seconds = self.submit("u", self.options.night or self.options.input)
            run(self.product.command("rm", "u"))
            return seconds

        alone, beside = [night() for _ in range(self.options.nights)], []
        settings["trace"] = trace = self.product.work / "trace"
        with ThreadPoolExecutor() as pool:
            loading = pool.submit(self.load, title, without, seconds=3 + 1.5 * sum(alone), **settings)
            time.sleep(4)  # while it reads the lines, and connects
            while not loading.done():
                beside.append(night())
            loading.result()
        medians = [statistics.median(times) for times in (alone, beside[:-1] or beside)]
        print("  a night until mirrored: {:.2f} s alone, and {:.2f} s beside those".format(*medians))
        waits = [line.split() for line in trace.read_text().splitlines()]
        slow = Counter(int(float(due_s)) for due_s, ms, *_ in waits if float(ms) > 25)
        print(f"  waits over 25 ms, by the second in which they began: {dict(slow)}")

    def night(self) -> None:
        self.beside_nights("during nights", rate=1000, clients=128)

    def flood(self) -> None:
        self.beside_nights("a flood during nights", clients=32 * len(self.nodes))

    def down(self) -> None:
        """A node that is paused refuses nothing, so it is the harder case."""
        leader = self.product.ask("cluster", "status", "--json")["leader"]
        node = [node for node in self.nodes if node["name"] != leader][-1]
        with paused(node["pid"]):
            time.sleep(10)
            self.beside_nights("during nights, with a node down", node["name"], rate=1000, clients=128)

    def change_visible(self, added: list[bytes], hidden: set[bytes]) -> None:
        lines = self.visible.read_bytes().splitlines(keepends=True) + added
        self.visible = self.product.work / "visible"
        self.visible.write_bytes(b"".join(sorted(one for one in lines if one.split()[0] not in hidden)))

    def deltas(self) -> None:
        """Three nights, each of which captures 0.3% of the URLs again."""
        lines, added = self.lines.read_bytes().splitlines(keepends=True), []
        for night in range(3):
            new = [line.replace(b" 202", b" 203", 1) for line in lines[100 * night :: 333]]
            (self.product.work / "new").write_bytes(b"".join(new))
            run(self.product.command("merge", "t", self.product.work / "new"))
            added += new
        self.change_visible(added, set())
        self.both_routes("after three merges")

    def takedowns(self) -> None:
        with self.lines.open("rb") as lines:
            hidden = {line.split()[0] for line in itertools.islice(lines, 0, 10**6, 1000)}
        for url in hidden:
            words = ["takedown", "add", "t", "--reason", "a test", "--prefix", os.fsdecode(url + b" ")]
            run(self.product.command(*words))
        self.change_visible([], hidden)
        self.both_routes(f"with {len(hidden)} takedowns")

    def posts(self) -> None:
        """20 writers post 200 times a second, all over the table, lines that no look-up asks for."""
        token = (self.product.work / "secrets" / "token").read_text().strip()
        with self.lines.open("rb") as lines:
            urls = [line.split()[0] for line in itertools.islice(lines, 0, None, 20)]
        addresses = [node["http_address"] for node in self.nodes] * 20
        paces: dict[str, dict] = {"flat out": {}, "at 1,000 a second": {"rate": 1000}}
        for title, settings in paces.items():
            began, end = time.monotonic(), time.monotonic() + self.options.seconds + 3
            with ThreadPoolExecutor(20) as pool:
                writers = [
                    pool.submit(write, addresses[at], token, urls, f"{title} {at}", end, 0.1)
                    for at in range(20)
                ]
                self.load(f"during posts, {title}", **settings)
            rate = sum(len(writer.result()) for writer in writers) / (time.monotonic() - began)
            print(f"  {rate:.0f} posts a second, whose CPU is included")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", metavar="INPUT", type=lambda text: Path(text).resolve())
    parser.add_argument("--cases", nargs="+", choices=Bench.CASES, default=Bench.CASES)
    parser.add_argument("--binary", type=Path, default=PROGRAM)
    parser.add_argument("--nodes", type=int, default=4, help="they take this process's last cores, in turn")
    parser.add_argument("--memory", default="1G", help="of each node")
    parser.add_argument("--mbit", type=float, help="use the rig, with TLS and this cap or 0; it needs root")
    parser.add_argument("--night", type=Path, help="the nights' files, in a folder beside INPUT")
    parser.add_argument("--nights", type=int, default=3, help="to time alone")
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--seconds", type=float, default=5, help="of most cases")
    parser.add_argument("--work", help="the folder for the nodes' disks")
    options = parser.parse_args()
    cores = (sorted(os.sched_getaffinity(0), reverse=True) * options.nodes)[: options.nodes]
    with tempfile.TemporaryDirectory(dir=options.work) as folder, contextlib.ExitStack() as stack:
        work, testbed = Path(folder), None
        if options.mbit is not None:
            testbed = stack.enter_context(build_testbed(cores, Links(options.mbit, 0, 0, "cubic"), work))
        choices = ProductOptions(options.nodes, options.memory, "before-commit", "bytes")
        workload = Workload(options.input.parent, options.input.parent, add_up([]), 0)
        product = Product("prefixsort", options.binary, choices, testbed, workload, work / "cluster")
        stack.enter_context(start_product(product))
        for pid, core in zip(product.pids, cores):
            subprocess.run(["taskset", "-apc", str(core), str(pid)], check=False, capture_output=True)
        bench = Bench(options, product)
        if testbed:
            stack.enter_context(testbed.capped())
        for case in Bench.CASES:
            if case in options.cases:
                getattr(bench, case)()


if __name__ == "__main__":
    main()

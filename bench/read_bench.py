#!/usr/bin/python3
"""Times `cat` on one core, and prefix look-ups, on a local cluster. Every answer is checked.

INPUT is a folder of files whose keys hold no NUL, as from `prefixsort gen urls --bytes 2G -o INPUT`.
"""

import argparse
import bisect
import filecmp
import http.client
import json
import mmap
import os
import random
import resource
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlencode

PROGRAM = Path(__file__).resolve().parent.parent / "build/prefixsort"
MOST_ANSWER_BYTES = 64 << 10


def command(*words: object) -> list[str]:
    return [os.environ.get("PREFIXSORT_BINARY", str(PROGRAM)), *map(str, words)]


def run(*words: object) -> bytes:
    return subprocess.run(command(*words), check=True, stdout=subprocess.PIPE).stdout


def nodes_cpu_seconds(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def run_cat(output: Path) -> dict[str, float]:
    """Returns the seconds that it took, on three clocks."""
    pids = [node["pid"] for node in json.loads(run("cluster", "status", "--json"))["nodes"]]
    core = str(max(os.sched_getaffinity(0)))
    with output.open("wb") as file:
        nodes_before, before = nodes_cpu_seconds(pids), resource.getrusage(resource.RUSAGE_CHILDREN)
        start = time.perf_counter()
        subprocess.run(["taskset", "-c", core, *command("cat", "bench")], stdout=file, check=True)
        wall = time.perf_counter() - start
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return {
        "wall": wall,
        "its CPU": cpu,
        "its and the nodes' CPU": cpu + nodes_cpu_seconds(pids) - nodes_before,
    }


def time_cat(reference: Path, rounds: int) -> None:
    """What goes to /dev/null is checked only by `cat` itself, against the committed digests."""
    output = reference.with_name("output")
    rates: dict[str, list[float]] = {}
    for _ in range(rounds):
        for name, sink in [("/dev/null", Path(os.devnull)), ("a file", output)]:
            for clock, seconds in run_cat(sink).items():
                rates.setdefault(f"cat to {name}, by {clock}", []).append(
                    reference.stat().st_size / seconds / 1e6
                )
        if not filecmp.cmp(output, reference, shallow=False):
            raise SystemExit("cat gave another answer than prefixsort sort")
        output.unlink()
    for name, each in rates.items():
        print(f"{name} time: {statistics.median(each):.0f} MB/s ({min(each):.0f} to {max(each):.0f})")


def draw_look_ups(reference: Path, count: int) -> list[tuple[bytes, bytes]]:
    """Random beginnings of random keys, each with the lines that start so."""
    with reference.open("rb") as file:
        text = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)

    def line_at(offset: int) -> bytes:
        return text[text.rfind(b"\n", 0, offset) + 1 : text.find(b"\n", offset)]

    look_ups: list[tuple[bytes, bytes]] = []
    while len(look_ups) < count:
        key = line_at(random.randrange(len(text)))
        prefix = key[: random.randint(len(key) // 2, len(key))]
        begin, end = (
            search(range(len(text)), prefix, key=lambda offset: line_at(offset)[: len(prefix)])
            for search in (bisect.bisect_left, bisect.bisect_right)
        )
        if end - begin <= MOST_ANSWER_BYTES:
            look_ups.append((prefix, text[begin:end]))
    return look_ups


def time_look_ups(name: str, look_up: Callable[[bytes], bytes], look_ups: list[tuple[bytes, bytes]]) -> None:
    times_ms = []
    for prefix, expected in look_ups:
        start = time.perf_counter()
        answer = look_up(prefix)
        times_ms.append(1000 * (time.perf_counter() - start))
        if answer != expected:
            raise SystemExit(f"{name} gave a wrong answer for {prefix!r}")
    median, p99 = statistics.median(times_ms), statistics.quantiles(times_ms, n=100)[98]
    print(f"{name}: median {median:.2f} ms, 99th percentile {p99:.2f} ms, most {max(times_ms):.1f} ms")


def http_look_up(cluster: Path) -> Callable[[bytes], bytes]:
    config = json.loads((cluster / "cluster.json").read_text())
    headers = {"Authorization": "Bearer " + (cluster / config["secrets"] / "token").read_text().strip()}
    connection = http.client.HTTPConnection(config["nodes"][-1]["http_address"])

    def look_up(prefix: bytes) -> bytes:
        connection.request("GET", "/v1/tables/bench/keys?" + urlencode({"prefix": prefix}), headers=headers)
        return connection.getresponse().read()

    return look_up


def benchmark(options: argparse.Namespace, work: Path) -> None:
    reference = work / "reference"
    run("sort", *options.input.iterdir(), "-o", reference)
    run("submit", "bench", "--shared", options.input / "*", "--mirror", "before-commit")
    time_cat(reference, options.rounds)
    for _ in range(options.rounds):
        look_ups = draw_look_ups(reference, options.look_ups)
        time_look_ups("HTTP look-up", http_look_up(work / "cluster"), look_ups)
        time_look_ups("cat --prefix", lambda key: run("cat", "bench", "--prefix", os.fsdecode(key)), look_ups)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", metavar="INPUT", type=lambda text: Path(text).resolve())
    parser.add_argument("--binary", default=str(PROGRAM))
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--memory", default="512M", help="of each node")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--look-ups", type=int, default=1000, help="in each round")
    parser.add_argument("--work", default="/dev/shm", help="needs room for three times the input")
    options = parser.parse_args()
    os.environ["PREFIXSORT_BINARY"] = options.binary
    with tempfile.TemporaryDirectory(dir=options.work) as folder:
        cluster = Path(folder) / "cluster"
        os.environ["PREFIXSORT_CLUSTER"] = str(cluster / "cluster.json")
        settings = ["--nodes", options.nodes, "--memory", options.memory, "--input-root", options.input]
        try:
            run("cluster", "up", "--dir", cluster, "--threads", 1, *settings)
            benchmark(options, Path(folder))
        finally:
            run("cluster", "down")


if __name__ == "__main__":
    main()

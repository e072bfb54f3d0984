#!/usr/bin/python3
"""Times appended nights on very many small files, and on the same keys in one file a node.

Each night adds 2% in new files with random names, and its table is checked against `prefixsort sort`. Run it
as `python3 -m bench.many_files`; with several `--binary`, they take turns.
"""

import argparse
import contextlib
import json
import random
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from bench.input_paths_bench import Cluster, started
from bench.read_bench import PROGRAM

SHAPES = ("few", "many")
SETTLING_S = 2  # nodes do not remember the digests of younger files


def add_files(options: argparse.Namespace, inputs: Path, night: int) -> None:
    share = 0.02 if night else 1
    count, dice = round(share * options.files / options.nodes), random.Random(night)
    for node in range(options.nodes):
        words = ["gen", "urls", "--bytes", int(share * options.bytes), "--seed", night + 1]
        words += ["--shards", options.nodes, "--shard", node]
        text = subprocess.run([PROGRAM, *map(str, words)], check=True, capture_output=True).stdout
        few, many = (inputs / shape / f"n{node}" for shape in SHAPES)
        few.mkdir(parents=True, exist_ok=True)
        many.mkdir(parents=True, exist_ok=True)
        (few / str(night)).write_bytes(text)
        lines = text.splitlines(keepends=True)
        for number in range(count):
            (many / f"{dice.getrandbits(64):016x}.cdx").write_bytes(b"".join(lines[number::count]))


def benchmark(options: argparse.Namespace, clusters: list[Cluster], inputs: Path) -> None:
    seconds, cpu = defaultdict(list), defaultdict(list)
    for night in range(1 + options.rounds):
        add_files(options, inputs, night)
        expected = clusters[0].digest("sort", *inputs.glob("few/*/*"))
        time.sleep(SETTLING_S)
        for cluster, shape in ((cluster, shape) for shape in SHAPES for cluster in clusters):
            pattern = inputs / shape / ("*" if options.shared else "{node}") / "*"
            start, cpu_before = time.perf_counter(), cluster.cpu_seconds()
            source = "--shared" if options.shared else "--local"
            cluster.run("submit", shape, source, pattern, "--report", inputs / "report")
            taken, used = time.perf_counter() - start, cluster.cpu_seconds() - cpu_before
            report = json.loads((inputs / "report").read_text())
            cluster.run("job", "wait", report["job"], "--mirrored")
            if cluster.digest("cat", shape) != expected or report["bytes"]["sort"] > report["sort_bound"]:
                raise SystemExit(f"night {night} on {shape} files is wrong, or over the bound")
            peak = max(node["peak_memory_bytes"] for node in report["per_node"])
            print(
                f"night {night}, {shape}, {cluster.binary}: {taken:.2f} s, {used:.1f} CPU s, "
                f"{report['files_reused']} files reused, {report['bytes']['sort']} sorting bytes, "
                f"peak {peak >> 20} MiB",
                flush=True,
            )
            if night:
                seconds[cluster.binary, shape].append(taken)
                cpu[cluster.binary, shape].append(used)
    for (binary, shape), each in seconds.items():
        print(
            f"appended, {shape}, {binary}: {statistics.median(each):.2f} s ({min(each):.2f} to "
            f"{max(each):.2f}), {statistics.median(cpu[binary, shape]):.1f} CPU s"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", action="append")
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--bytes", type=float, default=2e9)
    parser.add_argument("--shared", action="store_true", help="in place of --local")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--threads", type=int, default=1, help="and cores, of each node")
    parser.add_argument("--memory", default="256M", help="of each node")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--work", help="a folder on ext4 or XFS, where nodes remember digests")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.work) as folder, contextlib.ExitStack() as stack:
        inputs = Path(folder) / "inputs"
        inputs.mkdir()
        clusters = [
            stack.enter_context(started(Cluster(binary, Path(folder) / str(at)), options, [inputs]))
            for at, binary in enumerate(options.binary or [str(PROGRAM)])
        ]
        benchmark(options, clusters, inputs)


if __name__ == "__main__":
    main()

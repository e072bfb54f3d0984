"""What a first night costs as one node's input grows to many times its memory. Every table is checked."""

import argparse
import contextlib
import json
import math
import os
import re
import signal
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from bench.rig.answers import Totals, add_up, check_parts, summarize
from bench.rig.product import TABLE, Product, ProductOptions, start_product
from bench.rig.shell import BUILD, BenchError, Command, background, run, wait_until
from bench.rig.traffic import cpu_seconds
from bench.rig.workload import Workload

NODES = 4
SHARDS = 16


def generate(options: argparse.Namespace, folder: Path, size: int) -> Totals:
    """The files are zstd, so that the input does not take more disk than the job."""
    folder.mkdir(parents=True)
    script = '"$0" gen "$1" --bytes "$2" --shards "$3" --shard "$4" | zstd -q -1 -o "$5" && zstd -dc "$5"'
    start: Command = ["sh", "-c", script, options.binary, options.kind, str(size), str(SHARDS)]
    commands = [[*start, str(shard), folder / f"{shard}.zst"] for shard in range(SHARDS)]
    return add_up(summarize(commands, NODES))


def disk_bytes(product: Product) -> int:
    """Of the nodes' files, also those that have no name."""
    paths = [path for pid in product.pids for path in Path(f"/proc/{pid}/fd").iterdir()]
    blocks = {}
    for path in paths + [*product.work.glob("n*/data/*/*"), *product.work.glob("n*/scratch/*")]:
        with contextlib.suppress(OSError):
            if os.path.realpath(path).startswith(str(product.work)):
                blocks[path.stat().st_ino] = path.stat().st_blocks
    return 512 * sum(blocks.values())


@contextlib.contextmanager
def tracing_reads(pid: int, log: Path) -> Iterator[None]:
    """Prints the mean read of the files that have no name, which are the sort's spills."""
    with background(["strace", "-fy", "-s0", "-epread64", f"-p{pid}"], log):
        yield
    sizes = [int(size) for size in re.findall(r"/#\d+.* = (\d+)$", log.read_text(), re.MULTILINE)]
    print(f"  {sum(sizes) / 1e9:.2f} GB of spills, {sum(sizes) / max(len(sizes), 1) / 2**20:.2f} MiB a read")


def restart(product: Product, node: int) -> float:
    """Returns the CPU seconds of the process that it killed."""
    pid = product.pids[node]
    used = cpu_seconds([pid])
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{pid}/exe").exists(), "the node to end")
    time.sleep(1)  # its other threads may still hold the folder's lock
    run(product.command("cluster", "up", "--dir", product.work))
    wait_until(product.is_ready, "the node to start")
    return used


def measure(options: argparse.Namespace, times: int, work: Path) -> None:
    totals = generate(options, work / "keys" / "n1", times * options.memory_mib << 20)
    choices = ProductOptions(NODES, f"{options.memory_mib}M", "never", "bytes")
    workload = Workload(work, work, totals, 0)
    with start_product(Product("", options.binary, choices, None, workload, work / "cluster")) as product:
        report = product.work / "report.json"
        job: Command = ["submit", TABLE, "--local", work / "keys/{node}/*", "--nodes=n1", "--mirror=never"]
        began, cpu, peak = time.monotonic(), cpu_seconds(product.pids), 0
        restart_at, stages = began + options.restart_after, set[Path]()
        tracing = tracing_reads(product.pids[1], work / "reads")
        with tracing if options.trace_reads else contextlib.nullcontext(), ThreadPoolExecutor() as pool:
            submit = pool.submit(run, product.command(*job, "--report", report))
            while not wait([submit], times / 100).done:
                peak = max(peak, disk_bytes(product))
                if saved := set(product.work.glob("n1/data/*/source-*")) - stages:
                    stages |= saved
                    print(f"  stage {len(stages)} saved at {time.monotonic() - began:.0f} s", flush=True)
                if time.monotonic() > restart_at:
                    cpu, restart_at = cpu - restart(product, 1), math.inf
                    print(f"  restarted by {time.monotonic() - began:.0f} s", flush=True)
            submit.result()
        seconds, cpu = time.monotonic() - began, cpu_seconds(product.pids) - cpu
        reported = json.loads(report.read_text())["distinguishing_prefix_sum"]
        if check_parts(product.part_readers(), totals, NODES) != reported:
            raise BenchError("wrong answer: the report has another D than the table")
        sizes = [path.stat().st_size for path in product.work.glob("n*/data/*/segment-*")]
    gigabytes, largest = totals.bytes / 1e9, max(sizes) * len(sizes) / sum(sizes)
    print(f"{times} times memory: {seconds / gigabytes:.1f} s a GB, {cpu / gigabytes:.1f} of CPU;", end=" ")
    print(f"disk peak {peak / totals.bytes:.2f} N; largest range {largest:.1f} x mean", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=lambda path: Path(path).resolve(), default=BUILD / "prefixsort")
    parser.add_argument("--kind", default="captures", help="of `prefixsort gen`")
    parser.add_argument("--memory-mib", type=int, default=64)
    parser.add_argument("--trace-reads", action="store_true", help="with strace, which slows the job")
    parser.add_argument("--restart-after", type=float, default=math.inf, help="seconds; kills the origin")
    parser.add_argument("times", type=int, nargs="*", default=[4, 16, 128])
    options = parser.parse_args()
    for times in options.times:
        with tempfile.TemporaryDirectory() as work:
            measure(options, times, Path(work))


if __name__ == "__main__":
    main()

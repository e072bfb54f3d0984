"""What a merge of one line, and one of 0.3%, costs as the table grows. Every table and its D are checked."""

import argparse
import contextlib
import json
import shutil
import statistics
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from bench.rig.answers import Summary, add_up, check_parts, summarize
from bench.rig.product import TABLE, Product, ProductOptions, start_product
from bench.rig.shell import BUILD, BenchError, run
from bench.rig.traffic import cpu_seconds
from bench.rig.workload import Workload

NODES = 4
DAY_BYTES = 10**9  # a larger table is built by merges, so that its input is never on the disk all at once


def generate(binary: Path, folder: Path, size: int, seed: int, kind: str = "urls") -> list[Summary]:
    run([binary, "gen", kind, f"--bytes={size}", f"--shards={NODES}", f"--seed={seed}", "--dir", folder])
    return summarize([["cat", shard] for shard in folder.iterdir()])


def io_bytes(product: Product, counter: str) -> int:
    counts = (Path(f"/proc/{pid}/io").read_text().split() for pid in product.pids)
    return sum(int(words[words.index(f"{counter}:") + 1]) for words in counts)


def counters(product: Product) -> list[float]:
    """Seconds, the nodes' CPU seconds, and the MB that they have read, from the page cache too."""
    return [time.monotonic(), cpu_seconds(product.pids), io_bytes(product, "rchar") / 1e6]


def run_job(product: Product, verb: str, folder: Path, *options: str) -> list[float]:
    before = counters(product)
    report = product.work / "report.json"
    run(product.command(verb, TABLE, "--shared", folder / "*", "--report", report, *options))
    costs = [now - then for now, then in zip(counters(product), before, strict=True)]
    shutil.rmtree(folder)
    return costs


def await_quiet(product: Product) -> None:
    """Until no node has stored a file for longer than a compactor rests."""
    listing, files = f"cd {product.work}; ls -isR n*/data n*/scratch n*/hashes; :", None
    while files != (files := run(["sh", "-c", listing])):
        time.sleep(1.2)


def print_medians(what: str, runs: list[list[float]], keys: int = 0) -> None:
    seconds, cpu, read = (statistics.median(each[at] for each in runs) for at in range(3))
    each = f", {cpu * 1e6 / keys:.0f} us a key" if keys else ""
    print(f"  {what}: {seconds:.2f} s, {read:.1f} MB read, {cpu:.2f} s of CPU{each}", flush=True)


@contextlib.contextmanager
def built_table(
    options: argparse.Namespace, size: int, work: Path
) -> Iterator[tuple[Product, list[Summary]]]:
    """Add to the list whatever is merged. At the end, the table and its D are checked against it."""
    binary, keys = options.binary.resolve(), work / "keys"
    given = generate(binary, keys, min(size, 4 * DAY_BYTES), 1000, options.kind)
    choices = ProductOptions(NODES, options.memory, "after-commit", "network")
    workload = Workload(work, work, add_up(given), 0)
    with start_product(Product(binary.name, binary, choices, None, workload, work / "cluster")) as product:
        run_job(product, "submit", keys)
        report = product.work / "report.json"
        run(product.command("job", "wait", json.loads(report.read_text())["job"], "--mirrored"))
        for done in range(4 * DAY_BYTES, size, DAY_BYTES):
            given += generate(binary, keys, min(DAY_BYTES, size - done), 1000 + len(given), options.kind)
            run_job(product, "merge", keys)
        await_quiet(product)
        yield product, given
        reported = json.loads(report.read_text())["distinguishing_prefix_sum"]
        if check_parts(product.part_readers(), add_up(given), NODES) != reported:
            raise BenchError("wrong answer: the report has another D than the table")


def measure(options: argparse.Namespace, size: int, work: Path) -> None:
    keys = work / "keys"
    with built_table(options, size, work) as (product, given):
        runs = []
        for number in range(6):
            keys.mkdir()
            (keys / "line").write_text(f"https://www.example.org/{number}\n")
            given += summarize([["cat", keys / "line"]])
            runs.append(run_job(product, "merge", keys))
        print_medians("one line, straight after the first night", runs[:1])
        print_medians("one line", runs[1:])
        runs = []
        for seed in range(2, 5):
            given += (added := generate(product.binary, keys, size * 3 // 1000, seed, options.kind))
            runs.append(run_job(product, "merge", keys))
        print_medians("0.3%", runs, add_up(added).keys)


def add_options(parser: argparse.ArgumentParser, sizes: list[int]) -> None:
    parser.add_argument("--megabytes", type=int, nargs="+", default=sizes, help="of each table")
    parser.add_argument("--memory", default="256M", help=f"of each of the {NODES} nodes")
    parser.add_argument("--kind", default="urls", help="what `prefixsort gen` writes")
    parser.add_argument("--binary", type=Path, default=BUILD / "prefixsort")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser, [250, 1000, 4000])
    options = parser.parse_args()
    for megabytes in options.megabytes:
        print(f"{megabytes} MB", flush=True)
        with tempfile.TemporaryDirectory() as work:
            measure(options, megabytes * 10**6, Path(work))


if __name__ == "__main__":
    main()

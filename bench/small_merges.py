"""What a merge of one line, and one of 0.3%, costs as the table grows. Every table and its D are checked."""

import argparse
import json
import shutil
import statistics
import tempfile
import time
from pathlib import Path

from bench.rig.answers import Summary, add_up, check_parts, summarize
from bench.rig.product import TABLE, Product, ProductOptions, start_product
from bench.rig.shell import BUILD, BenchError, run
from bench.rig.traffic import cpu_seconds
from bench.rig.workload import Workload

NODES = 4


def generate(binary: Path, folder: Path, size: int, seed: int) -> list[Summary]:
    run([binary, "gen", "urls", f"--bytes={size}", f"--shards={NODES}", f"--seed={seed}", "--dir", folder])
    return summarize([["cat", shard] for shard in folder.iterdir()])


def counters(product: Product) -> list[float]:
    """Seconds, the nodes' CPU seconds, and the MB that they have read, from the page cache too."""
    read = sum(int(Path(f"/proc/{pid}/io").read_text().split()[1]) for pid in product.pids)
    return [time.monotonic(), cpu_seconds(product.pids), read / 1e6]


def run_job(product: Product, verb: str, folder: Path, *options: str) -> list[float]:
    before = counters(product)
    report = product.work / "report.json"
    run(product.command(verb, TABLE, "--shared", folder / "*", "--report", report, *options))
    costs = [now - then for now, then in zip(counters(product), before, strict=True)]
    shutil.rmtree(folder)
    return costs


def print_medians(what: str, runs: list[list[float]], keys: int = 0) -> None:
    seconds, cpu, read = (statistics.median(each[at] for each in runs) for at in range(3))
    each = f", {cpu * 1e6 / keys:.0f} us a key" if keys else ""
    print(f"  {what}: {seconds:.2f} s, {read:.1f} MB read, {cpu:.2f} s of CPU{each}", flush=True)


def measure(binary: Path, size: int, work: Path) -> None:
    keys = work / "keys"
    given = generate(binary, keys, size, 1)
    options = ProductOptions(NODES, "256M", "before-commit", "network")
    workload = Workload(work, work, add_up(given), 0)
    with start_product(Product(binary.name, binary, options, None, workload, work / "cluster")) as product:
        run_job(product, "submit", keys, "--mirror", options.mirror)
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
            given += (added := generate(binary, keys, size * 3 // 1000, seed))
            runs.append(run_job(product, "merge", keys))
        print_medians("0.3%", runs, add_up(added).keys)
        reported = json.loads((product.work / "report.json").read_text())["distinguishing_prefix_sum"]
        if check_parts(product.part_readers(), add_up(given), NODES) != reported:
            raise BenchError("wrong answer: the report has another D than the table")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, nargs="+", default=[250, 1000, 4000], help="of each table")
    parser.add_argument("--binary", type=Path, default=BUILD / "prefixsort")
    options = parser.parse_args()
    for megabytes in options.megabytes:
        print(f"{megabytes} MB", flush=True)
        with tempfile.TemporaryDirectory() as work:
            measure(options.binary.resolve(), megabytes * 10**6, Path(work))


if __name__ == "__main__":
    main()

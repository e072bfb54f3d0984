"""A first, an appended and a rewritten night on one node's input, which is many times its memory."""

import argparse
import json
from pathlib import Path
from tempfile import TemporaryDirectory

from bench.rig.answers import add_up, check_parts, summarize
from bench.rig.product import TABLE, Product, ProductOptions, start_product
from bench.rig.shell import BUILD, BenchError, run
from bench.rig.workload import Workload
from bench.small_merges import NODES, await_quiet, counters, generate, io_bytes

MEMORY_BYTES = 64 << 20


def run_night(product: Product, what: str, inputs: Path) -> None:
    before, written = counters(product), io_bytes(product, "write_bytes")
    path = product.work / "report.json"
    run(product.command("submit", TABLE, "--local", inputs / "*" / "*", "--nodes", "n0", "--report", path))
    seconds, cpu, read = (now - then for now, then in zip(counters(product), before, strict=True))
    report = json.loads(path.read_text())
    run(product.command("job", "wait", report["job"], "--mirrored"))
    await_quiet(product)
    in_all, written = counters(product)[1] - before[1], io_bytes(product, "write_bytes") - written
    print(f"  {what}: {seconds:.1f} s, {cpu:.1f} s of CPU and {read:.0f} MB read to commit;", end=" ")
    print(f"{in_all:.1f} s of CPU and {written / 1e6:.0f} MB written in all.", end=" ")
    print(f"{report['parts']} parts.", report["hashes_unused"], flush=True)


def measure(binary: Path, size: int, inputs: Path, work: Path) -> None:
    workload = Workload(inputs, inputs, add_up(generate(binary, inputs / "1", size, 1)), 0)
    options = ProductOptions(NODES, str(MEMORY_BYTES), "after-commit", "network")
    with start_product(Product(binary.name, binary, options, None, workload, work / "cluster")) as product:
        run_night(product, "first", inputs)
        generate(binary, inputs / "2", size * 3 // 1000, 2)
        run_night(product, "0.3% appended", inputs)
        for path in list((inputs / "1").iterdir()):
            run(["sed", "-i", "0~100d", path])
        generate(binary, inputs / "3", size // 50, 3)
        run_night(product, "rewritten, with 2% added and 1% dropped", inputs)
        given = add_up(summarize([["cat", path] for path in inputs.glob("*/*")]))
        reported = json.loads((product.work / "report.json").read_text())["distinguishing_prefix_sum"]
        if check_parts(product.part_readers(), given, NODES) != reported:
            raise BenchError("wrong answer: the report has another D than the table")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--depths", type=int, nargs="+", default=[4, 16, 128], help="in memories of 64 MiB")
    parser.add_argument("--binary", type=Path, default=BUILD / "prefixsort")
    parser.add_argument("--input-disk", help="a folder, such as /dev/shm")
    options = parser.parse_args()
    for depth in options.depths:
        print(f"{depth} times memory", flush=True)
        with TemporaryDirectory(dir=options.input_disk) as inputs, TemporaryDirectory() as work:
            measure(options.binary.resolve(), depth * MEMORY_BYTES, Path(inputs), Path(work))


if __name__ == "__main__":
    main()

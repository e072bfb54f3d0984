"""Times `prefixsort sort` beside DuckDB and GNU sort, alternately, file to file, and checks every answer.

Run it as `python3 -m bench.sort_bench INPUT...`. Each INPUT is a file or a folder of files, of UTF-8 text.
"""

import argparse
import filecmp
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from bench.rig.duckdb import duckdb_command

PROGRAM = Path(__file__).resolve().parent.parent / "build/prefixsort"


def commands(files: list[Path], output: Path, options: argparse.Namespace) -> dict[str, list[str]]:
    flags = [f"--parallel={options.threads}", f"-S{options.memory_mib}M", f"-T{output.parent}", f"-o{output}"]
    flags += map(str, files)
    return {
        "GNU sort": ["sort", *flags],
        "prefixsort": [str(PROGRAM), "sort", *flags],
        "DuckDB": duckdb_command(options.duckdb, files, output, options.threads, options.memory_mib),
    }


def measure(files: list[Path], folder: Path, options: argparse.Namespace) -> dict[str, list[float]]:
    """Returns each sorter's seconds. The first answer of GNU sort is the reference."""
    output, reference = folder / "output", folder / "reference"
    seconds: dict[str, list[float]] = {}
    for _ in range(options.rounds):
        for name, command in commands(files, output, options).items():
            start = time.perf_counter()
            # DuckDB may run out of memory, which is a result. Nothing else may fail.
            result = subprocess.run(command, env=os.environ | {"LC_ALL": "C"}, check=name != "DuckDB")
            if result.returncode != 0:
                continue
            seconds.setdefault(name, []).append(time.perf_counter() - start)
            if not reference.exists():
                output.rename(reference)
            elif not filecmp.cmp(output, reference, shallow=False):
                raise SystemExit(f"{name} gave another answer than GNU sort")
            output.unlink(missing_ok=True)
    return seconds


def row(name: Path, size_bytes: int, seconds: dict[str, list[float]]) -> str:
    cells = [str(name), f"{size_bytes / 1e6:.4g}"]
    ours = statistics.median(seconds["prefixsort"])
    for sorter in ("prefixsort", "DuckDB", "GNU sort"):
        if sorter not in seconds:
            cells.append("failed")
            continue
        times = seconds[sorter]
        ratio = "" if sorter == "prefixsort" else f", {statistics.median(times) / ours:.1f}x"
        cells.append(f"{statistics.median(times):.3g} ({min(times):.3g}-{max(times):.3g}){ratio}")
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inputs", metavar="INPUT", nargs="+", type=Path)
    parser.add_argument("--scratch", type=Path, help="folder for outputs and spills")
    parser.add_argument("--threads", type=int, default=12, help="all sorters are pinned to this many cores")
    parser.add_argument("--memory-mib", type=int, default=16384)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--duckdb", default="duckdb", help="its command-line program")
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.threads:])

    print("Seconds: median (range), and times the median of prefixsort.\n")
    print("| Input | MB | prefixsort | DuckDB | GNU sort |\n|---|---|---|---|---|")
    for path in options.inputs:
        files = sorted(path.iterdir()) if path.is_dir() else [path]
        with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
            seconds = measure(files, Path(folder), options)
        print(row(path, sum(file.stat().st_size for file in files), seconds), flush=True)


if __name__ == "__main__":
    main()

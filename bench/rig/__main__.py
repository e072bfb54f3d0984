import argparse
import contextlib
import dataclasses
import json
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from .options import parse_options
from .printing import floor_seconds, print_medians, print_trial, print_workload
from .product import Product, ProductOptions, start_product
from .shell import BenchError, run
from .spark import start_spark
from .testbed import Links, Testbed, build_testbed
from .trial import Contender, Trial, run_trial
from .workload import Workload, deal_shards


def _prepare_input(options: argparse.Namespace, work: Path) -> Workload:
    source = options.input or work / "generated"
    if not options.input:
        shape = ["--size", options.size, "--shards", str(options.nodes), "--seed", options.seed]
        run([options.binary[0], "gen", options.kind, *shape, "--dir", source])
    return deal_shards(source, options.nodes, work / "input")


@contextlib.contextmanager
def _scratch(work: Path, name: str, logs: Path | None) -> Iterator[Path]:
    folder = work / name
    folder.mkdir()
    try:
        yield folder
    finally:
        if logs:
            for log in folder.rglob("*.log"):
                kept = logs / log.relative_to(work)
                kept.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(log, kept)
        shutil.rmtree(folder, ignore_errors=True)


def _take_turns(
    options: argparse.Namespace, testbed: Testbed | None, workload: Workload, work: Path
) -> Iterator[Trial]:
    """Each run of the product gets a fresh cluster. Spark stays up between its runs, to stay warm."""
    choices = ProductOptions(options.nodes, options.memory, options.mirror, options.optimize)
    with contextlib.ExitStack() as stack:
        spark: Contender | None = None
        if options.spark and testbed:
            folder = stack.enter_context(_scratch(work, "spark", options.logs))
            settings = dict(options.spark_conf)
            spark = stack.enter_context(start_spark(options.spark, settings, testbed, workload, folder))
        for repeat in range(options.repeats):
            for number, binary in enumerate([] if options.spark_only else options.binary):
                name = str(binary) if len(options.binary) > 1 else "prefixsort"
                with (
                    _scratch(work, f"build{number}-run{repeat}", options.logs) as folder,
                    start_product(Product(name, binary, choices, testbed, workload, folder)) as product,
                ):
                    trial = run_trial(product, testbed, workload)
                yield trial
            if spark:
                yield run_trial(spark, testbed, workload)


def _benchmark(options: argparse.Namespace) -> None:
    with contextlib.ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="psbench-", dir=options.disk)))
        workload = _prepare_input(options, work)
        links = Links(options.mbit, options.uplink_mbit, options.round_trip_ms, options.congestion)
        testbed = None if options.loopback else stack.enter_context(build_testbed(options.cores, links, work))
        floor_s = floor_seconds(workload, testbed)
        print_workload(workload, floor_s)
        trials = []
        for trial in _take_turns(options, testbed, workload, work):
            trials.append(trial)
            print_trial(trial, workload)
            sys.stdout.flush()
    print_medians(trials, floor_s)
    if options.json:
        figures = {
            "options": vars(options),
            "input": dataclasses.asdict(workload.totals),
            "floor": {"bytes": workload.floor_bytes, "seconds": floor_s},
            "trials": [dataclasses.asdict(trial) for trial in trials],
        }
        options.json.write_text(json.dumps(figures, default=str) + "\n")


def main() -> None:
    # Like Ctrl-C, these unwind the stack, which takes down all that was started.
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    try:
        _benchmark(parse_options())
    except (BenchError, OSError, subprocess.TimeoutExpired) as error:
        sys.exit(f"bench: {error}")
    except KeyboardInterrupt:
        sys.exit("bench: interrupted")


main()

import argparse
import contextlib
import dataclasses
import json
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Generator, Iterator
from pathlib import Path

from .clickhouse import ClickHouse
from .duckdb import DuckDb
from .machines import Machines
from .nights import NightlyInput, generated_nights, stored_nights
from .options import parse_options
from .printing import link_seconds, print_medians, print_reads, print_trial, print_workload
from .product import Product, ProductOptions, start_product
from .reads import Reads, compare_reads
from .shell import BUILD, BenchError, Command, run
from .spark import start_spark
from .testbed import Links, Testbed, build_testbed
from .trial import Trial, run_trial
from .workload import Workload, deal_shards


def _gen(options: argparse.Namespace) -> Command:
    shape = ["--size", options.size, "--shards", str(options.nodes), "--seed", options.seed]
    changes = ["--add", options.add, "--drop", options.drop, *["--one-host"] * options.one_host]
    return [BUILD / "prefixsort", "gen", options.kind, *shape, *changes]


def _has_stored_nights(options: argparse.Namespace) -> bool:
    return bool(options.input) and len(options.nights) > 1


def _prepare_input(options: argparse.Namespace, work: Path) -> Workload:
    source = options.input / "1/keys" if _has_stored_nights(options) else options.input or work / "generated"
    if not options.input:
        run([*_gen(options), "--nights", "first", "--dir", source])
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


def _run_nights(options: argparse.Namespace, product: Product, first: Workload) -> Iterator[Trial]:
    source = stored_nights(options.input, options.nodes) if options.input else generated_nights(_gen(options))
    nightly = NightlyInput(first, source, options.nodes, options.gzip, product.workload.folder)
    for night, kind in enumerate(options.nights, 1):
        change = nightly.advance(kind)
        product.workload = nightly.workload
        product.change = change if product.can_merge() else None
        trial = run_trial(product, product.testbed, product.workload)
        trial.night, trial.night_kind = night, kind if product.change == change else f"{kind} as submit"
        trial.disk_bytes = product.disk_bytes()
        yield trial


def _take_turns(
    options: argparse.Namespace, testbed: Testbed | None, workload: Workload, work: Path
) -> Generator[Trial | tuple[str, dict[str, Reads]], None, None]:
    """Each run of the product gets a fresh cluster. Spark stays up between its runs, to stay warm."""
    choices = ProductOptions(
        options.nodes, options.memory, options.mirror, options.optimize, options.cores_each
    )
    with contextlib.ExitStack() as stack:
        spark = None
        if options.spark and testbed:
            folder = stack.enter_context(_scratch(work, "spark", options.logs))
            settings = dict(options.spark_conf)
            spark = stack.enter_context(start_spark(options.spark, settings, testbed, workload, folder))
        for repeat in range(options.repeats):
            for number, binary in enumerate([] if options.spark_only else options.binary):
                name = str(binary) if len(options.binary) > 1 else "prefixsort"
                with (
                    _scratch(work, f"build{number}-run{repeat}", options.logs) as folder,
                    _scratch(work, "tonight", None) as tonight,
                ):
                    own_input = dataclasses.replace(workload, folder=tonight)
                    with start_product(Product(name, binary, choices, testbed, own_input, folder)) as product:
                        yield from _run_nights(options, product, workload)
                        if options.reads:
                            yield name, compare_reads(product)
            if spark:
                yield run_trial(spark, testbed, workload)
                spark.discard()
            for peer, program in ((DuckDb, options.duckdb), (ClickHouse, options.clickhouse)):
                if not program:
                    continue
                cores = {first + step for first in options.cores for step in range(options.cores_each)}
                with _scratch(work, peer.name, None) as folder:
                    yield run_trial(peer(program, cores, workload, folder), None, workload)


def _benchmark(options: argparse.Namespace) -> None:
    with contextlib.ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="psbench-", dir=options.disk)))
        workload = _prepare_input(options, work)
        links = Links(options.mbit, options.uplink_mbit, options.round_trip_ms, options.congestion)
        testbed = None
        if not options.loopback:
            machines = Machines(*(getattr(options, field.name) for field in dataclasses.fields(Machines)))
            building = build_testbed(options.cores, links, work, options.cores_each, machines)
            testbed = stack.enter_context(building)
        floor_s = link_seconds(workload.floor_bytes, testbed)
        print_workload(workload, floor_s)
        trials, reads = [], []
        for result in stack.enter_context(contextlib.closing(_take_turns(options, testbed, workload, work))):
            if isinstance(result, Trial):
                trials.append(result)
                print_trial(result, workload, testbed)
            else:
                reads.append(result)
            sys.stdout.flush()
    print_medians(trials, testbed, floor_s)
    print_reads(reads)
    if options.json:
        figures = {
            "options": vars(options),
            "input": dataclasses.asdict(workload.totals),
            "floor": {"bytes": workload.floor_bytes, "seconds": floor_s},
            "trials": [dataclasses.asdict(trial) for trial in trials],
            "reads": [(name, {table: vars(each) for table, each in both.items()}) for name, both in reads],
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

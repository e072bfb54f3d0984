"""The command line."""

import argparse
import os
import tempfile
from pathlib import Path

from .nights import GENERATED_AS
from .shell import BUILD

# The proportions of the main job on real machines: see journal/full-size-rig.md.
LIKE_FULL_SIZE = {"nodes": 12, "memory": "256M", "size": "9G", "core_share": 0.7, "slow_nodes": 2}


def _path(text: str) -> Path:
    return Path(text).resolve()


def _cores(text: str) -> list[int]:
    first, _, last = text.partition("-")
    cores = list(range(int(first), int(last or first) + 1))
    if not cores or not os.sched_getaffinity(0).issuperset(cores):
        raise argparse.ArgumentTypeError(f"{text} is not a range of this machine's cores")
    return cores


def _setting(text: str) -> tuple[str, str]:
    key, value = text.split("=", 1)
    return key, value


def _nights(text: str) -> list[str]:
    nights = []
    for item in text.split(","):
        name, _, repeats = item.partition(":")
        if name not in GENERATED_AS:
            raise argparse.ArgumentTypeError(f"{name} is none of {', '.join(GENERATED_AS)}")
        nights += [name] * int(repeats or 1)
    if nights[0] != "first" or "first" in nights[1:]:
        raise argparse.ArgumentTypeError("the first night, and no other, must be called first")
    return nights


def _add_nights(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("nights").add_argument
    kinds = f"on one cluster, such as first,merge,moved:3; of {', '.join(GENERATED_AS)}"
    add("--nights", type=_nights, default=["first"], metavar="LIST", help=kinds)
    add("--add", default="0.02", metavar="SHARE", help="lines that a night adds (%(default)s)")
    add("--drop", default="0.01", metavar="SHARE", help="keys that a night drops (%(default)s)")
    add("--one-host", action="store_true", help="all added keys are under one host")
    add("--gzip", action="store_true", help="the nodes' files are gzip files")
    add("--reads", action="store_true", help="at the end, time reads beside a fresh table's; needs curl")


def _add_input(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("input").add_argument
    add("--input", type=_path, metavar="DIR", help="plain-text shards, dealt to the nodes in turn")
    add("--kind", default="urls", help="without --input: what `prefixsort gen` writes (%(default)s)")
    add("--size", default="1G", help="and how much in all (%(default)s)")
    add("--seed", default="1")


def _add_testbed(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("nodes and links").add_argument
    add("--nodes", type=int, default=16)
    add("--cores", type=_cores, metavar="A-B", help="dealt to the nodes in turn (default: the last ones)")
    add("--cores-each", type=int, default=1, metavar="COUNT", help="a node's cores and threads (%(default)s)")
    add("--mbit", type=float, default=100, help="each node's link, each way; 0 is uncapped (%(default)s)")
    add("--uplink-mbit", type=float, default=0, help="two switches with half the nodes each share this link")
    add("--round-trip-ms", type=float, default=0, help="needs vde-switch and vde-wirefilter")
    add("--congestion", default="cubic", help="TCP's congestion control (%(default)s)")
    add("--loopback", action="store_true", help="use `cluster up`: no root, caps, pinning or TLS")
    add("--disk", type=_path, default=tempfile.gettempdir(), metavar="DIR", help="/dev/shm is memory-backed")


def _add_machines(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("slower machines").add_argument
    like = " ".join(f"--{name.replace('_', '-')} {value}" for name, value in LIKE_FULL_SIZE.items())
    add("--like-full-size", action="store_true", help=f"makes the defaults {like}")
    add("--core-share", type=float, default=1, metavar="SHARE", help="of its cores that a node may use")
    add("--slow-nodes", type=int, default=0, metavar="COUNT", help="the last nodes are slower")
    add("--slow-share", type=float, default=1 / 3, metavar="SHARE", help="of the others' speed (a third)")
    add("--disk-mb-s", type=float, default=0, help="each node's disk, uncached; needs --disk /dev/shm")
    add("--disk-iops", type=float, default=3000, help="that disk's seeks a second (%(default)s)")


def _add_contenders(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("contenders").add_argument
    add("--binary", type=_path, action="append", metavar="PATH", help="repeat it to compare builds")
    add("--memory", help="a node's (default: 1G a core)")
    add("--mirror", default="after-commit", choices=["after-commit", "before-commit", "never"])
    add("--optimize", default="bytes", choices=["bytes", "cpu"])
    add(
        "--spark",
        type=_path,
        metavar="BIN",
        help="run Spark too, from a conda bin folder with pyspark, javac",
    )
    add("--duckdb", type=_path, metavar="PROGRAM", help="run DuckDB too, as one process on all nodes' cores")
    add("--clickhouse", type=_path, metavar="DIR", help="likewise ClickHouse: the folder of npm's `chdb`")
    add("--spark-only", action="store_true")
    add("--spark-conf", type=_setting, action="append", default=[], metavar="KEY=VALUE")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m bench.rig",
        description="Generates keys, sorts them on a cluster, checks the output, and prints time and bytes.",
    )
    _add_input(parser)
    _add_nights(parser)
    _add_testbed(parser)
    _add_machines(parser)
    _add_contenders(parser)
    parser.add_argument("--repeats", type=int, default=1, help="runs of each contender, taken in turns")
    parser.add_argument("--json", type=Path, metavar="FILE", help="write every figure here too")
    parser.add_argument("--logs", type=Path, metavar="DIR", help="keep the nodes' logs here")
    if parser.parse_args().like_full_size:
        parser.set_defaults(**LIKE_FULL_SIZE)
    options = parser.parse_args()
    is_slowed = options.core_share < 1 or options.slow_nodes > 0 or options.disk_mb_s > 0
    if is_slowed and (options.loopback or options.spark or options.duckdb or options.clickhouse):
        parser.error("only the product's nodes in namespaces can be slowed")
    if not 0.1 <= options.core_share * (options.slow_share if options.slow_nodes else 1) <= 1:
        parser.error("each node needs between 0.1 and 1 of its cores")
    if options.nodes < 3 or min(options.repeats, options.cores_each) < 1:
        parser.error("--nodes must be 3 or more, and --repeats and --cores-each 1 or more")
    if options.spark_only and not options.spark:
        parser.error("--spark-only needs --spark")
    if options.spark and options.gzip:
        parser.error("Spark is run on plain text only: drop --gzip")
    if options.loopback and options.spark:
        parser.error("Spark opens web ports, so it runs only in namespaces: drop --loopback")
    if not options.loopback and os.geteuid() != 0:
        parser.error("network namespaces need root: use sudo, or --loopback")
    if not all((BUILD / tool).exists() for tool in ("floor_bytes", "key_summary")):
        parser.error("run `make tools` first")
    cores = options.cores or sorted(os.sched_getaffinity(0))[-options.nodes * options.cores_each :]
    firsts = cores[: len(cores) // options.cores_each * options.cores_each : options.cores_each]
    if not firsts:
        parser.error(f"--cores-each is more than the {len(cores)} cores at hand")
    options.cores = [firsts[node % len(firsts)] for node in range(options.nodes)]
    options.memory = options.memory or f"{options.cores_each}G"
    options.binary = options.binary or [BUILD / "prefixsort"]
    return options

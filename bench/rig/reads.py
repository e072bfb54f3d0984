"""Reads of a table that has been through many nights, beside those of a fresh one with the same keys."""

import json
import resource
import statistics
import subprocess
import time
from dataclasses import dataclass, field
from urllib.parse import urlencode

from .product import TABLE, Product
from .shell import BenchError, run, run_pipeline
from .traffic import cpu_seconds

FRESH_TABLE = "fresh"
LOOK_UPS = 1000
ROUNDS = 5


@dataclass
class Reads:
    """One entry a round."""

    cat_seconds: list[float] = field(default_factory=list)
    cat_cpu_seconds: list[float] = field(default_factory=list)  # of the reader and the nodes
    cat_megabytes: list[float] = field(default_factory=list)  # with --loopback, other traffic counts too
    look_up_median_ms: list[float] = field(default_factory=list)
    look_up_p99_ms: list[float] = field(default_factory=list)


def _some_keys(product: Product) -> list[bytes]:
    path = max((product.workload.folder / "n0").iterdir(), key=lambda path: path.stat().st_size)
    with subprocess.Popen(["gzip", "-dcf", path], stdout=subprocess.PIPE) as reader:
        assert reader.stdout
        return [line[:-1] for _, line in zip(range(LOOK_UPS), reader.stdout, strict=False)]


def _time_look_ups(product: Product, table: str, keys: list[bytes]) -> list[float]:
    """In milliseconds, over one HTTP connection."""
    config = json.loads((product.work / "cluster.json").read_text())
    secrets = product.work / config["secrets"]
    base = f"{'https' if product.testbed else 'http'}://{config['nodes'][-1]['http_address']}"
    lines = [f'header = "Authorization: Bearer {(secrets / "token").read_text().strip()}"']
    lines += [f'cacert = "{secrets / "ca.pem"}"'] if product.testbed else []
    for number, key in enumerate(keys):
        lines += [f'url = "{base}/v1/tables/{table}/keys?{urlencode({"prefix": key})}"']
        lines += [f'output = "{product.work}/answer-{number}"']
    curl = ["curl", "-sS", "--noproxy", "*", "--fail", "--fail-early", "-w", r"%{time_total}\n", "-K", "-"]
    seconds = run(product.on_client(curl), "\n".join(lines)).split()
    for number, key in enumerate(keys):
        if not (product.work / f"answer-{number}").read_bytes().startswith(key + b"\n"):
            raise BenchError(f"wrong answer: {table} lacks {key!r}")
    return [1000 * float(each) for each in seconds]


def _cat_costs(product: Product) -> tuple[float, float, float]:
    """Running totals of what `Reads` has for `cat`."""
    names, counts = run(product.on_client(["grep", "^IpExt:", "/proc/net/netstat"])).splitlines()
    received = counts.split()[names.split().index("InOctets")]
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu = usage.ru_utime + usage.ru_stime + cpu_seconds(product.pids)
    return time.monotonic(), cpu, int(received) / 1e6


def compare_reads(product: Product) -> dict[str, Reads]:
    pattern = product.workload.folder / "{node}" / "*"
    run(product.command("submit", FRESH_TABLE, "--local", pattern, "--mirror", "before-commit"))
    keys = _some_keys(product)
    reads = {TABLE: Reads(), FRESH_TABLE: Reads()}
    for _ in range(ROUNDS):
        for table, figures in reads.items():
            before = _cat_costs(product)
            size = int(run_pipeline([product.command("cat", table), ["wc", "-c"]]))
            costs = figures.cat_seconds, figures.cat_cpu_seconds, figures.cat_megabytes
            for cost, start, end in zip(costs, before, _cat_costs(product), strict=True):
                cost.append(end - start)
            if size != product.workload.totals.bytes:
                raise BenchError(f"wrong answer: {table} has {size} bytes")
            times_ms = _time_look_ups(product, table, keys)
            figures.look_up_median_ms.append(statistics.median(times_ms))
            figures.look_up_p99_ms.append(statistics.quantiles(times_ms, n=100)[98])
    return reads

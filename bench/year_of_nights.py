"""A year of merges of 0.3%: what the nodes write, and how a night and a look-up change as it goes by."""

import argparse
import http.client
import json
import random
import statistics
import tempfile
import time
from pathlib import Path
from urllib.parse import urlencode

from bench.rig.answers import Summary, add_up
from bench.rig.product import TABLE, Product
from bench.rig.shell import BenchError, run
from bench.rig.traffic import cpu_seconds
from bench.small_merges import add_options, await_quiet, built_table, generate, io_bytes, run_job

LOOK_UPS = 3000


def look_up_us(product: Product, keys: list[bytes]) -> float:
    """Of CPU on all nodes. Three in ten find nothing."""
    config = json.loads((product.work / "cluster.json").read_text())
    token = (product.work / config["secrets"] / "token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}"}
    connection = http.client.HTTPConnection(config["nodes"][-1]["http_address"])
    before = cpu_seconds(product.pids)
    for number, key in enumerate(random.choices(keys, k=LOOK_UPS)):
        misses = number % 10 < 3
        query = urlencode({"prefix": key + b"\x01" if misses else key, "limit": 1})
        connection.request("GET", f"/v1/tables/{TABLE}/keys?{query}", headers=headers)
        if connection.getresponse().read() != (b"" if misses else key + b"\n"):
            raise BenchError(f"wrong answer for {key!r}")
    return (cpu_seconds(product.pids) - before) * 1e6 / LOOK_UPS


def print_series(what: str, values: list[float]) -> None:
    first, middle = values[0], statistics.median(values)
    print(f"  {what}: first {first:.1f}, last {values[-1]:.1f}, median {middle:.1f}, most {max(values):.1f}")


def run_night(product: Product, given: list[Summary], night: int) -> tuple[float, float]:
    """Returns its milliseconds, and the microseconds of CPU for each key."""
    folder = product.work.parent / "keys"
    added = generate(product.binary, folder, add_up(given).bytes * 3 // 1000, night)
    given += added
    seconds, cpu, _ = run_job(product, "merge", folder)
    await_quiet(product)
    return 1000 * seconds, cpu * 1e6 / add_up(added).keys


def compare_look_ups(old: Product, young: Product, keys: list[bytes]) -> str:
    turns = [(look_up_us(old, keys), look_up_us(young, keys)) for _ in range(5)]
    old_us, young_us = map(statistics.median, zip(*turns, strict=True))
    worst = max(ours / theirs for ours, theirs in turns)
    return f"{old_us:.0f} for {young_us:.0f} us a look-up, and {worst:.2f} times in the worst turn"


def measure(options: argparse.Namespace, size: int, work: Path) -> None:
    with built_table(options, size, work) as (product, given):
        keys = [line for reader in product.part_readers()[::3] for line in run(reader).encode().split()[::97]]
        keys = [key for key in keys if len(key) < 1000]
        first, stored, written = add_up(given), sum(product.disk_bytes()), io_bytes(product, "write_bytes")
        nights, disk = [], []
        for night in range(options.nights):
            if (options.nights - 1 - night) % options.compare_every != 0:
                nights.append(run_night(product, given, night))
            else:
                # The machine's load drifts, so a fresh cluster runs the second night again beside this one.
                with (
                    tempfile.TemporaryDirectory() as folder,
                    built_table(options, size, Path(folder)) as (young, young_given),
                ):
                    second = run_night(young, young_given, 0)
                    nights.append(run_night(product, given, night))
                    print(f"  merge {night + 1}: {nights[-1][1]:.1f} for {second[1]:.1f} us a key;", end=" ")
                    print(compare_look_ups(product, young, keys), flush=True)
                time.sleep(35)  # until the version that was read may go
            disk.append(100 * sum(product.disk_bytes()) / add_up(given).bytes)
        written = io_bytes(product, "write_bytes") - written
        text = add_up(given).bytes - first.bytes
        print(f"  wrote {written / text:.1f} times the text that was added,", end=" ")
        print(f"and {written / (text * stored / first.bytes):.1f} times what its two copies take")
        print_series("a night, ms", [ms for ms, _ in nights])
        print_series("a night, us of CPU a key", [us for _, us in nights])
        print_series("disk, % of the text", disk)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser, [1000])
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--compare-every", type=int, default=73, help="nights, back from the last")
    options = parser.parse_args()
    for megabytes in options.megabytes:
        print(f"{megabytes} MB, {options.nights} nights", flush=True)
        with tempfile.TemporaryDirectory() as work:
            measure(options, megabytes * 10**6, Path(work))


if __name__ == "__main__":
    main()

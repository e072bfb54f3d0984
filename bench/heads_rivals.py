"""Times three ways to find the order, on the rig's links: tied heads, hashed prefixes and whole keys."""

import argparse
import contextlib
import dataclasses
import json
import select
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import IO

from .rig.answers import check_parts
from .rig.shell import BUILD, BenchError, Command, background
from .rig.testbed import Links, Testbed, build_testbed
from .rig.workload import Workload, deal_shards

PAUSE_S = 2


class Nodes:
    """The processes of one run, which print a line and then wait for one."""

    def __init__(self, processes: Sequence["subprocess.Popen[str]"], log: Path) -> None:
        self.processes = processes
        self.log = log

    def say(self, line: str = "") -> None:
        for process in self.processes:
            print(line, file=process.stdin, flush=True)

    def listen(self) -> list[str]:
        """A line from each. All are watched at once, since the others wait for ever for one that stops."""
        outputs = [process.stdout for process in self.processes if process.stdout]
        lines: dict[IO[str], str] = {}
        while waiting := [output for output in outputs if output not in lines]:
            for output in select.select(waiting, [], [])[0]:
                lines[output] = output.readline().strip()
                if not lines[output]:
                    raise BenchError(f"a node stopped:\n{self.log.read_text()}")
        return [lines[output] for output in outputs]

    def pause_last(self, after_s: float) -> None:
        time.sleep(after_s)
        self.processes[-1].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        self.processes[-1].send_signal(signal.SIGCONT)


@contextlib.contextmanager
def _start(way: str, workload: Workload, ranges: int, bed: Testbed | None, folder: Path) -> Iterator[Nodes]:
    count = len(list(workload.folder.iterdir()))
    addresses = [node.address for node in bed.nodes] if bed else ["127.0.0.1"] * count
    with contextlib.ExitStack() as stack:
        processes = []
        for index, address in enumerate(addresses):
            shape = map(str, [index, count, ranges * count])
            shards = (workload.folder / f"n{index}").iterdir()
            command: Command = [BUILD / "heads_rivals", way, *shape, address, folder, *shards]
            if bed:
                # Not pinned: the links decide, and there may be more nodes than cores.
                command = dataclasses.replace(bed.nodes[index], core=None).wrap(command)
            processes.append(stack.enter_context(background(command, folder / "log", pipes=True)))
        nodes = Nodes(processes, folder / "log")
        nodes.say(" ".join(f"{host}:{port}" for host, port in zip(addresses, nodes.listen(), strict=True)))
        nodes.listen()
        if bed:
            stack.enter_context(bed.capped())
        yield nodes


def run_way(
    way: str, workload: Workload, ranges: int, bed: Testbed | None = None, pause_at_s: float | None = None
) -> dict[str, float]:
    """Sorts once, with `ranges` for each node, and checks the output. Without a testbed it uses loopback."""
    with tempfile.TemporaryDirectory(dir=workload.folder.parent) as folder:
        with _start(way, workload, ranges, bed, Path(folder)) as nodes:
            start = time.monotonic()
            nodes.say()
            if pause_at_s is not None:
                nodes.pause_last(pause_at_s)
            nodes.listen()
            seconds = time.monotonic() - start
            nodes.say()
            reports = [json.loads(line) for line in nodes.listen()]
        check_parts([["cat", *sorted(Path(folder).glob("part-*"))]], workload.totals)
    total = {name: sum(report[name] for report in reports) for name in reports[0]}
    return {
        "seconds": seconds,
        "hashing seconds": max(report["hashing_ms"] for report in reports) / 1000,
        "sorting / D": total["sort"] / total["prefix_sum"],
        "all / N": (total["sort"] + total["tails"]) / workload.totals.bytes,
        "D / N": total["prefix_sum"] / workload.totals.bytes,
        "rounds": max(report["rounds"] for report in reports),
        "CPU seconds": total["cpu_ms"] / 1000,
    }


def _print_medians(way: str, runs: Sequence[dict[str, float]]) -> None:
    cells = []
    for name in runs[0]:
        values = sorted(run[name] for run in runs)
        low, median, high = (f"{each:.3g}" for each in (values[0], statistics.median(values), values[-1]))
        cells.append(f"{name} {median}" + (f" ({low} to {high})" if low != high else ""))
    print(f"{way}: " + ", ".join(cells))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.heads_rivals", description=__doc__)
    add = parser.add_argument
    add("input", type=Path, help="a folder of shuffled plain-text shards, at least one for each node")
    add("--ways", nargs="+", default=["ties", "hashed8", "whole"], help="hashed8 starts with 8 bytes")
    add("--nodes", type=int, default=16)
    add("--ranges", type=int, default=5, help="for each node (%(default)s)")
    add("--mbit", type=float, default=10, help="each node's link, each way (%(default)s)")
    add("--round-trip-ms", type=float, default=0, help="needs vde-switch and vde-wirefilter")
    add("--pause-at", type=float, metavar="SECONDS", help=f"stop one node for {PAUSE_S} s then")
    add("--repeats", type=int, default=3, help="runs of each way, taken in turns (%(default)s)")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    links = Links(options.mbit, 0, options.round_trip_ms, "cubic")
    runs: dict[str, list[dict[str, float]]] = {way: [] for way in options.ways}
    with tempfile.TemporaryDirectory(prefix="psbench-") as work:
        workload = deal_shards(options.input.resolve(), options.nodes, Path(work) / "input")
        with build_testbed([0] * options.nodes, links, Path(work)) as bed:
            for way in options.ways * options.repeats:
                runs[way].append(run_way(way, workload, options.ranges, bed, options.pause_at))
    for way, figures in runs.items():
        _print_medians(way, figures)


if __name__ == "__main__":
    main()

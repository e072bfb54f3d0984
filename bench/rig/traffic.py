"""What the kernel saw: TCP payload between nodes, and how busy links and cores were over time."""

import contextlib
import itertools
import json
import os
import statistics
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .shell import background, run
from .testbed import CLIENT_ADDRESS, Testbed

SAMPLE_S = 0.05
# Handshakes, samples, the plan and the model come to less than this for each node.
BYTES_BEFORE_KEYS = 1 << 20
IP_HEADER_BYTES = 20
TCP_HEADER_WORDS = range(5, 16)


def reset_payload_counts(testbed: Testbed) -> None:
    """Counts each node's packets by header size, so that headers can be taken off exactly."""
    rules = "\n".join(
        f"oif eth0 ip daddr != {CLIENT_ADDRESS} tcp doff {words} counter" for words in TCP_HEADER_WORDS
    )
    chain = f"chain sent {{ type filter hook output priority 0\n{rules}\n}}"
    table = f"flush ruleset\ntable ip bench {{ {chain}\n}}\n"
    for node in testbed.nodes:
        run(node.wrap(["nft", "-f", "-"]), table)


def payload_bytes(testbed: Testbed) -> int:
    """TCP payload sent from node to node since the reset, on every port, retransmissions included."""
    total = 0
    for node in testbed.nodes:
        listing = json.loads(run(node.wrap(["nft", "-j", "list", "table", "ip", "bench"])))["nftables"]
        counters = [entry["rule"]["expr"][-1]["counter"] for entry in listing if "rule" in entry]
        for words, counter in zip(TCP_HEADER_WORDS, counters, strict=True):
            total += counter["bytes"] - counter["packets"] * (IP_HEADER_BYTES + 4 * words)
    return total


def retransmitted_segments(testbed: Testbed) -> int:
    total = 0
    for node in testbed.nodes:
        lines = run(node.wrap(["cat", "/proc/net/snmp"])).splitlines()
        names, values = (line.split() for line in lines if line.startswith("Tcp:"))
        total += int(values[names.index("RetransSegs")])
    return total


@dataclass
class Timeline:
    """One entry a step, each the mean over the nodes."""

    step_s: float = 1
    first_keys_s: float | None = None  # when keys began to cross the links
    sent_mbit: list[float] = field(default_factory=list)
    own_percent: list[float] = field(default_factory=list)  # of the cores that it may use
    slow_percent: list[float] = field(default_factory=list)  # likewise for slow nodes, which that leaves out
    others_percent: float = 0  # of the nodes' cores, taken by other processes, which spoils a run


@dataclass(frozen=True)
class _Sample:
    time_s: float
    sent_bytes: int
    own_s: list[float]  # of each node
    idle_s: float


def _process_ticks(pid: int) -> int:
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return 0
    return int(fields[11]) + int(fields[12])


def cpu_seconds(pids: list[int]) -> float:
    return sum(map(_process_ticks, pids)) / os.sysconf("SC_CLK_TCK")


def _sample(testbed: Testbed, pids: list[list[int]], switch_pid: int) -> _Sample:
    now = time.monotonic()
    devices = (line.split() for line in Path(f"/proc/{switch_pid}/net/dev").read_text().splitlines())
    sent = sum(int(device[1]) for device in devices if device[0].startswith("port"))
    cores = {line.split()[0]: line.split() for line in Path("/proc/stat").read_text().splitlines()}
    own = [cores[f"cpu{core}"] for node in testbed.nodes for core in node.cores]
    idle_ticks = sum(int(ticks) for core in own for ticks in core[4:6])
    return _Sample(now, sent, list(map(cpu_seconds, pids)), idle_ticks / os.sysconf("SC_CLK_TCK"))


def _fill(timeline: Timeline, samples: list[_Sample], testbed: Testbed) -> None:
    start = samples[0]
    with_keys = start.sent_bytes + BYTES_BEFORE_KEYS * len(testbed.nodes)
    times = (sample.time_s - start.time_s for sample in samples if sample.sent_bytes > with_keys)
    timeline.first_keys_s = next(times, None)
    timeline.step_s = 1 if samples[-1].time_s - start.time_s > 8 else 0.25
    for before, after in itertools.pairwise(samples[:: round(timeline.step_s / SAMPLE_S)]):
        node_s = (after.time_s - before.time_s) * len(testbed.nodes)
        timeline.sent_mbit.append(round((after.sent_bytes - before.sent_bytes) * 8e-6 / node_s, 1))
        for row, is_slow in ((timeline.own_percent, False), (timeline.slow_percent, True)):
            shares = [
                (now_s - then_s) / (after.time_s - before.time_s) / node.core_share
                for node, then_s, now_s in zip(testbed.nodes, before.own_s, after.own_s)
                if (node.core_share < testbed.nodes[0].core_share) == is_slow
            ]
            row += [round(100 * statistics.mean(shares))] if shares else []
    end = samples[-1]
    core_s = (end.time_s - start.time_s) * sum(len(node.cores) for node in testbed.nodes)
    known_s = sum(end.own_s) - sum(start.own_s) + end.idle_s - start.idle_s
    timeline.others_percent = max(0, 100 - 100 * known_s / core_s) if core_s else 0


@contextlib.contextmanager
def record_timeline(testbed: Testbed) -> Iterator[Timeline]:
    """The timeline is filled in on leaving."""
    timeline = Timeline()
    pids = [node.pids() for node in testbed.nodes]
    stop = threading.Event()
    # /proc shows the switch's ports through any process beside them, far quicker than `ip` does.
    idler = testbed.client.wrap(["sh", "-c", "echo; read never"])
    with background(idler, Path(os.devnull), pipes=True) as beside_switch:
        assert beside_switch.stdout and beside_switch.stdout.readline()
        samples = [_sample(testbed, pids, beside_switch.pid)]

        def keep_sampling() -> None:
            while not stop.wait(samples[0].time_s + len(samples) * SAMPLE_S - time.monotonic()):
                samples.append(_sample(testbed, pids, beside_switch.pid))

        thread = threading.Thread(target=keep_sampling)
        thread.start()
        try:
            yield timeline
        finally:
            stop.set()
            thread.join()
    _fill(timeline, samples, testbed)

"""The figures, for people."""

import statistics
import textwrap
from collections.abc import Callable, Sequence
from typing import Any

from .product import TABLE
from .reads import FRESH_TABLE, Reads
from .testbed import PAYLOAD_SHARE, Testbed
from .traffic import Timeline
from .trial import Trial
from .workload import Workload


def _bytes(count: int, input_bytes: int) -> str:
    return f"{count / 1e6:,.1f} MB ({count / input_bytes:.3f} N)"


def link_seconds(count: int, testbed: Testbed | None) -> float | None:
    """How long so many bytes take as TCP payload on the narrowest links, if they are capped."""
    if testbed is None:
        return None
    # A quarter of all bytes crosses a shared uplink each way.
    capacities_mbit = [testbed.links.node_mbit * len(testbed.nodes), testbed.links.uplink_mbit * 4]
    mbit = min((capacity for capacity in capacities_mbit if capacity > 0), default=None)
    return count * 8e-6 / (mbit * PAYLOAD_SHARE) if mbit else None


def print_workload(workload: Workload, floor_s: float | None) -> None:
    print(f"input: {workload.totals.keys:,} keys, N = {workload.totals.bytes / 1e6:,.1f} MB")
    on_links = f", {floor_s:.2f} s on these links" if floor_s else ""
    print(f"floor: {_bytes(workload.floor_bytes, workload.totals.bytes)}{on_links}")


def _print_counters(trial: Trial, workload: Workload) -> None:
    assert trial.report and trial.final_report
    counters, final = trial.report["bytes"], trial.final_report["bytes"]
    total = sum(counters.values())
    sort_over_d = counters["sort"] / max(trial.report["distinguishing_prefix_sum"], 1)
    over_floor = f", {total / workload.floor_bytes:.3f} x the floor" if trial.night == 1 else ""
    phases = {name: trial.report["phases"].get(name) for name in ("sorted", "planned")}
    print("  " + ", ".join(f"{name} at {at_s:.2f} s" for name, at_s in phases.items() if at_s is not None))
    print(f"  to commit: {_bytes(total, trial.input_bytes)} in all{over_floor}")
    print("    " + ", ".join(f"{name} {count / 1e6:,.1f} MB" for name, count in counters.items()))
    print(f"    sort = {sort_over_d:.3f} D; the bound is {trial.report['sort_bound']:,} B")
    if trial.mirrored_seconds is not None:
        mirror = _bytes(final["mirror"], trial.input_bytes)
        print(f"  mirror: {mirror}, done at {trial.mirrored_seconds:.2f} s")
    print(f"  all counters, at the end: {_bytes(sum(final.values()), trial.input_bytes)}")


def _print_timeline(timeline: Timeline) -> None:
    rows = {
        "second": [f"{step * timeline.step_s:g}" for step in range(len(timeline.sent_mbit))],
        "Mbit/s sent a node": [f"{mbit:.0f}" for mbit in timeline.sent_mbit],
        "% of its cores": [f"{percent:.0f}" for percent in timeline.own_percent],
        "% of a slow node's": [f"{percent:.0f}" for percent in timeline.slow_percent],
    }
    width = max(len(cell) for row in rows.values() for cell in row)
    for title, row in rows.items():
        if row:
            print(f"  {title:18}", *(cell.rjust(width) for cell in row))
    print(f"  used on these cores by other processes and the kernel: {timeline.others_percent:.0f}%")


def _print_limits(trial: Trial, testbed: Testbed) -> None:
    assert trial.report and trial.commit_cpu_seconds is not None
    bytes_per_s = testbed.links.node_mbit * 1e6 / 8 * len(testbed.nodes)
    ends = [("commit", trial.seconds, _count(trial.report, "sort", "replication"))]
    if trial.mirrored_seconds is not None:
        ends.append(("mirrored", trial.mirrored_seconds, _count(trial.final_report)))
    for name, seconds, count in ends:
        limit_s = max(count, 1) / bytes_per_s
        print(f"  {name}: {seconds:.2f} s = {seconds / limit_s:.2f} x the links' limit of {limit_s:.2f} s")
    cores = sum(node.core_share for node in testbed.nodes)
    print(f"  its CPU to commit, spread over all {cores:.1f} cores: {trial.commit_cpu_seconds / cores:.2f} s")


def print_trial(trial: Trial, workload: Workload, testbed: Testbed | None) -> None:
    print(f"\n{trial.contender}, night {trial.night}, {trial.night_kind}: {trial.seconds:.2f} s, checked")
    if trial.report:
        _print_counters(trial, workload)
    if trial.kernel_bytes is not None:
        print(
            f"  TCP payload by the kernel: {_bytes(trial.kernel_bytes, trial.input_bytes)}, "
            f"with {trial.retransmitted_segments:,} segments sent again"
        )
    if trial.timeline.first_keys_s:
        print(f"  the first keys moved at {trial.timeline.first_keys_s:.2f} s")
    if trial.timeline.sent_mbit:
        _print_timeline(trial.timeline)
    if trial.report and testbed and testbed.links.node_mbit > 0:
        _print_limits(trial, testbed)
    if trial.explanation:
        print(textwrap.indent(trial.explanation, "  | ", lambda _: True), end="")


def _columns(testbed: Testbed | None) -> dict[str, tuple[int, Callable[[Trial], float | None]]]:
    """By heading: the decimal places, and the figure of one of the product's trials."""

    def share(*names: str) -> Callable[[Trial], float]:
        return lambda trial: _count(trial.final_report, *names) / trial.input_bytes

    return {
        "link s": (2, lambda trial: link_seconds(_count(trial.report), testbed)),
        "mirrored s": (2, lambda trial: trial.mirrored_seconds),
        "in all/N": (4, share()),
        "sort": (4, share("sort")),
        "replication": (4, share("replication")),
        "mirror": (4, share("mirror")),
        "CPU s to commit": (1, lambda trial: trial.commit_cpu_seconds),
        "CPU s": (1, lambda trial: trial.cpu_seconds),
        "disk/N": (3, lambda trial: sum(trial.disk_bytes) / trial.input_bytes),
        "fullest/mean": (2, lambda trial: max(trial.disk_bytes) / statistics.mean(trial.disk_bytes)),
    }


def _count(report: dict[str, Any] | None, *names: str) -> int:
    """The bytes of these counters, or of all."""
    assert report
    return sum(report["bytes"][name] for name in names or report["bytes"])


def _spread(values: Sequence[float]) -> str:
    return f"{statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})"


def _print_growth(nights: dict[int, list[Trial]]) -> None:
    costs: dict[str, Callable[[Trial], float]] = {
        "input": lambda trial: trial.input_bytes,
        "time": lambda trial: trial.seconds,
        "bytes": lambda trial: _count(trial.final_report),
        "CPU": lambda trial: trial.cpu_seconds or 0,
    }
    # One night's time is noisy, so a long series is also judged by three at each end.
    spans = {"the last night over the second": 1}
    if len(nights) > 6:
        spans["the last three over nights 2 to 4"] = 3
    for title, span in spans.items():
        early = [trial for step in range(span) for trial in nights[2 + step]]
        late = [trial for step in range(span) for trial in nights[len(nights) - step]]
        ratios = (
            f"{name} {statistics.median(map(cost, late)) / statistics.median(map(cost, early)):.2f}"
            for name, cost in costs.items()
        )
        print(f"  {title}:", ", ".join(ratios))
    trials = [trial for runs in nights.values() for trial in runs]
    fullest = max(max(trial.disk_bytes) / statistics.mean(trial.disk_bytes) for trial in trials)
    disk = max(sum(trial.disk_bytes) / trial.input_bytes for trial in trials)
    print(f"  the most of any night: disk {disk:.2f} N, fullest node over the mean {fullest:.2f}")


def print_medians(trials: Sequence[Trial], testbed: Testbed | None, floor_s: float | None) -> None:
    columns = _columns(testbed)
    for name in dict.fromkeys(trial.contender for trial in trials):
        nights: dict[int, list[Trial]] = {}
        for trial in trials:
            if trial.contender == name:
                nights.setdefault(trial.night, []).append(trial)
        first_s = statistics.median(trial.seconds for trial in nights[1])
        ratio = f"; the first night takes {first_s / floor_s:.2f} x the floor's time" if floor_s else ""
        print(f"\n{name}: medians of {len(nights[1])}{ratio}")
        print(f"  {'night':26}{'commit s':24}", *(f"{heading:>7}" for heading in columns), sep="  ")
        for night, runs in nights.items():
            cells = []
            for heading, (places, figure) in columns.items():
                values = [value for run in runs if run.report and (value := figure(run)) is not None]
                text = f"{statistics.median(values):.{places}f}" if values else "-"
                cells.append(text.rjust(max(7, len(heading))))
            times = _spread([run.seconds for run in runs])
            print(f"  {night:<3}{runs[0].night_kind:23}{times:24}", *cells, sep="  ")
        if len(nights) > 2 and nights[2][0].night_kind == nights[len(nights)][0].night_kind:
            _print_growth(nights)


def print_reads(reads: Sequence[tuple[str, dict[str, Reads]]]) -> None:
    for name in dict.fromkeys(name for name, _ in reads):
        print(f"\n{name}: reads after the last night, and of a fresh table")
        for figure in vars(Reads()):
            aged, fresh = (
                [value for each, tables in reads if each == name for value in getattr(tables[table], figure)]
                for table in (TABLE, FRESH_TABLE)
            )
            ratio = statistics.median(aged) / statistics.median(fresh)
            print(f"  {figure.replace('_', ' '):20}{_spread(aged)} over {_spread(fresh)} = {ratio:.2f}")

"""The figures, for people."""

import statistics
from collections.abc import Sequence

from .testbed import PAYLOAD_SHARE, Testbed
from .trial import Trial
from .workload import Workload


def _bytes(count: int, workload: Workload) -> str:
    return f"{count / 1e6:,.1f} MB ({count / workload.totals.bytes:.3f} N)"


def floor_seconds(workload: Workload, testbed: Testbed | None) -> float | None:
    """How long the floor takes as TCP payload on the narrowest links, if they are capped."""
    if testbed is None:
        return None
    # A quarter of all bytes crosses a shared uplink each way.
    capacities_mbit = [testbed.links.node_mbit * len(testbed.nodes), testbed.links.uplink_mbit * 4]
    mbit = min((capacity for capacity in capacities_mbit if capacity > 0), default=None)
    return workload.floor_bytes * 8e-6 / (mbit * PAYLOAD_SHARE) if mbit else None


def print_workload(workload: Workload, floor_s: float | None) -> None:
    print(f"input: {workload.totals.keys:,} keys, N = {workload.totals.bytes / 1e6:,.1f} MB")
    on_links = f", {floor_s:.2f} s on these links" if floor_s else ""
    print(f"floor: {_bytes(workload.floor_bytes, workload)}{on_links}")


def _print_counters(trial: Trial, workload: Workload) -> None:
    assert trial.report and trial.final_report
    counters, final = trial.report["bytes"], trial.final_report["bytes"]
    total = sum(counters.values())
    sort_over_d = counters["sort"] / max(trial.report["distinguishing_prefix_sum"], 1)
    print(f"  to commit: {_bytes(total, workload)} in all, {total / workload.floor_bytes:.3f} x the floor")
    print("    " + ", ".join(f"{name} {count / 1e6:,.1f} MB" for name, count in counters.items()))
    print(f"    sort = {sort_over_d:.3f} D; the bound is {trial.report['sort_bound']:,} B")
    if trial.mirrored_seconds is not None:
        print(f"  mirror: {_bytes(final['mirror'], workload)}, done at {trial.mirrored_seconds:.2f} s")
    print(f"  all counters, at the end: {_bytes(sum(final.values()), workload)}")


def print_trial(trial: Trial, workload: Workload) -> None:
    print(f"\n{trial.contender}: {trial.seconds:.2f} s, output checked")
    if trial.report:
        _print_counters(trial, workload)
    if trial.kernel_bytes is not None:
        print(
            f"  TCP payload by the kernel: {_bytes(trial.kernel_bytes, workload)}, "
            f"with {trial.retransmitted_segments:,} segments sent again"
        )
    if trial.timeline.sent_mbit:
        print("  Mbit/s sent a node, each second:", *(f"{mbit:.0f}" for mbit in trial.timeline.sent_mbit))
        print("  percent of its core, each second:", *trial.timeline.own_percent)
        used = statistics.mean(trial.timeline.own_percent) + statistics.mean(trial.timeline.idle_percent)
        print(f"  used on these cores by other processes and the kernel: {max(0, 100 - used):.0f}%")


def print_medians(trials: Sequence[Trial], floor_s: float | None) -> None:
    print()
    for name in dict.fromkeys(trial.contender for trial in trials):
        times = [trial.seconds for trial in trials if trial.contender == name]
        median = statistics.median(times)
        ratio = f", {median / floor_s:.2f} x the floor's time" if floor_s else ""
        print(
            f"{name}: median {median:.2f} s ({min(times):.2f} to {max(times):.2f}, {len(times)} runs){ratio}"
        )

"""Checks the table that the hosts read back, and says by their kernels' counters where the time went."""

import json
from argparse import Namespace
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from statistics import mean
from typing import Any

from ..rig.answers import Summary, Totals, add_up, check_summaries
from ..rig.shell import BenchError
from .counters import Counters, Recording

Report = dict[str, Any]
BUSY_SHARE = 0.85
FULL_LINK_SHARE = 0.7


def _spread(values: Iterable[float]) -> str:
    ordered = sorted(values)
    return " / ".join(f"{ordered[int(share * (len(ordered) - 1))]:.1f}" for share in (0.5, 0.9, 1))


def _check(folders: list[Path], report: Report) -> None:
    found = [json.loads((folder / "read.json").read_text()) for folder in folders]
    parts = {int(number): Summary(**part) for host in found for number, part in host["parts"].items()}
    expected = add_up([Totals(**totals) for host in found for totals in host["inputs"]])
    prefix_sum = check_summaries([parts[number] for number in sorted(parts)], expected)
    if prefix_sum != report["distinguishing_prefix_sum"]:
        raise BenchError(f"wrong answer: D is {prefix_sum}, not {report['distinguishing_prefix_sum']}")
    print(f"read back: {expected.keys:,} keys and {expected.bytes:,} bytes; order, digest and D are right")


def _print_limits(report: Report, mbit: float) -> None:
    sent = report["bytes"]
    mirrored_s = report["phases"]["mirrored"] or 0
    to_commit = sent["sort"] + sent["replication"]
    ends = {"commit": (report["seconds"], to_commit + sent["mirror"] * (0 < mirrored_s <= report["seconds"]))}
    if mirrored_s > report["seconds"]:
        ends["mirrored"] = (mirrored_s, to_commit + sent["mirror"])
    for name, (seconds, count) in ends.items():
        limit_s = count / report["nodes"] * 8e-6 / mbit
        each = f"{count / report['nodes'] / 1e6:,.1f} MB a host, {count / report['input_bytes']:.4f} N"
        print(f"  {name}: {seconds:.1f} s = {seconds / limit_s:.2f} x the limit of {limit_s:.1f} s ({each})")


def _state(second: Counters, mbit: float, is_planned: bool) -> str:
    sends = max(second.received, second.sent) * 8e-6 > FULL_LINK_SHARE * mbit
    if 1 - second.idle - second.on_disk > BUSY_SHARE:
        return "both" if sends else "computing"
    if sends:
        return "sending"
    if second.on_disk > second.idle:
        return "on disk"
    return "waiting for others" if is_planned else "waiting for the plan"


def _print_phases(report: Report, hosts: dict[str, Recording], mbit: float) -> None:
    commit_s, planned_s = report["seconds"], report["phases"]["planned"] or 0
    ends = {
        phase: {node["name"]: span[1] for node in report["per_node"] if (span := node["phases"][phase])}
        for phase in ("sorting", "ranges")
    }
    print("  half / 90% / the last of the hosts")
    if report["base_version"] == 0:
        print("    input read:", _spread(host.reached("read", 0.97, 0, planned_s) for host in hosts.values()))
    print(f"    the plan is out: {planned_s:.1f}")
    for phase, seconds in ends.items():
        print(f"    {phase}:", _spread(seconds.values()) if seconds else "not noted")
    if (end_s := report["phases"]["mirrored"] or 0) > commit_s:
        sent_s = (host.reached("sent", 0.99, commit_s, end_s) for host in hosts.values())
        print("    copies sent:", _spread(sent_s))
    whole = {name: host.rise(0, commit_s) for name, host in hosts.items()}
    print("    to commit, seconds of the process:", _spread(rise.process for rise in whole.values()))
    print("    of a busy core:", _spread(commit_s - rise.idle - rise.on_disk for rise in whole.values()))
    for counter in ("received", "read", "written"):
        print(f"    MB {counter}:", _spread(getattr(rise, counter) / 1e6 for rise in whole.values()))
    done = sorted(ends["ranges"].values()) or [commit_s]
    most_s = max(1, int(done[int(0.9 * (len(done) - 1))]))
    seconds_spent = Counter(
        _state(host.rise(second, second + 1), mbit, second >= planned_s)
        for host in hosts.values()
        for second in range(most_s)
    )
    shares = (f"{state} {count / seconds_spent.total():.0%}" for state, count in seconds_spent.most_common())
    print(f"  up to {most_s} s:", ", ".join(shares))
    for phase, seconds in ends.items():
        for name in sorted(seconds, key=seconds.__getitem__)[-3:]:
            rise = hosts[name].rise(0, seconds[name])
            print(
                f"  last in {phase}: {name} at {seconds[name]:.1f}: process {rise.process:.1f}, stolen "
                f"{rise.stolen:.1f}, idle {rise.idle:.1f}, disk {rise.on_disk:.1f}, "
                f"{rise.received / 1e6:.0f} MB in"
            )


def _print_timeline(report: Report, hosts: dict[str, Recording]) -> None:
    end_s = max(report["seconds"], report["phases"]["mirrored"] or 0)
    step = 10 if end_s > 60 else 2
    scales = {"received": 8e-6, "process": 100, "stolen": 100, "idle": 100, "on_disk": 100}
    scales |= {"read": 1e-6, "written": 1e-6}
    firsts = range(0, int(end_s) + 1, step)
    rises = [[host.rise(first, first + step) for host in hosts.values()] for first in firsts]
    print("  means, in Mbit/s, percent of the cores, and MB/s")
    print(f"    {'second':8}", *(f"{first:3}" for first in firsts))
    for counter, scale in scales.items():
        means = (mean(getattr(rise, counter) for rise in column) * scale / step for column in rises)
        print(f"    {counter:8}", *(f"{value:3.0f}" for value in means))


def summary(options: Namespace) -> None:
    """Once, when all hosts' results are on one machine."""
    folders = [Path(options.results.format(index=index)) for index in range(options.count)]
    reports = [json.loads(path.read_text()) for one in folders for path in one.glob("job-*.report.json")]
    reports.sort(key=lambda report: report["submitted_unix_ms"])
    if not reports:
        raise BenchError(f"{options.results} holds no job's report")
    for report in reports:
        start_s = report["submitted_unix_ms"] / 1000
        hosts = {f"n{index}": Recording(one / "counters.txt", start_s) for index, one in enumerate(folders)}
        print(f"version {report['version']}: {report['input_bytes'] / 1e9:,.1f} GB on {len(hosts)} hosts")
        _print_limits(report, options.mbit)
        _print_phases(report, hosts, options.mbit)
        _print_timeline(report, hosts)
    _check(folders, reports[-1])

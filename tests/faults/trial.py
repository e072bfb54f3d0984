"""One run, inside its own namespaces. `__main__` starts it with its options as JSON."""

import contextlib
import json
import os
import re
import sys
import traceback
from collections import Counter
from pathlib import Path

from .answers import is_merge
from .appended import STEADY_TABLE, steady_appender
from .cases import CLUSTERS, RACKS, SCENARIOS
from .checker import Checker
from .client import Client
from .outages import run_outages
from .paths import DAMAGE, count_paths
from .record import Event, Stalled
from .scenarios import Unmet
from .seeded import run_seed
from .testbed import Setup, Testbed

# Nodes and machines, by seed.
SMALL_CLUSTERS = ((4, 4), (3, 3), (6, 3), (5, 5), (7, 7), (8, 4), (4, 4))


def run_case(bed: Testbed, client: Client, name: str, options: Event) -> None:
    if name in SCENARIOS:
        SCENARIOS[name](bed, client)
    elif options["outages"]:
        run_outages(bed, client, int(name), options["shapes"], options["job_kib"] << 10)
    else:
        run_seed(bed, client, int(name), options["rounds"], options["shapes"], options["job_kib"] << 10)


def play(bed: Testbed, name: str, options: Event) -> None:
    client = Client(bed)
    if len(bed.machines) < len(bed.nodes):
        bed.record.add("shared_machines")
    try:
        client.await_everyone()
        with steady_appender(bed) if options["appender"] else contextlib.nullcontext():
            run_case(bed, client, name, options)
    except Stalled as stall:
        bed.record.add("broken", promise="progress", what=str(stall))
    except Unmet as unmet:
        bed.record.add("broken", promise=name, what=str(unmet))
    files = [f"{path.relative_to(bed.root)}\n" for node in bed.nodes for path in node.disk.files()]
    (bed.setup.out / "files.txt").write_text("".join(files))
    bed.kill(bed.nodes)
    for node in bed.nodes:
        for at_ms, what in re.findall(DAMAGE, bed.log(node)):
            seen = {"seen_by": node.name, "machine": node.machine, "what": what}
            bed.record.add("damage", end=int(at_ms) / 1000, **seen)


def count(checker: Checker) -> Counter[str]:
    counts = Counter(event["name"] for event in checker.of_kind("fault"))
    counts["jobs"] = len(checker.of_kind("submit"))
    counts["jobs committed"] = len(checker.committed)
    reports = [report for job in checker.committed for report in checker.reports(job)[:1]]
    later = [report for report in reports if report["base_version"]]
    counts["jobs crash-free"] = sum(report["crash_free"] for report in reports)
    counts["jobs on a base"] = len(later)
    counts["jobs that sent only a change"] = sum(
        r["input_bytes"] > 10 * (r["bytes"]["sort"] + r["bytes"]["replication"]) for r in later
    )
    counts["merges committed"] = sum(map(is_merge, checker.committed.values()))
    counts["rollbacks"] = sum(event["code"] == 0 for event in checker.of_kind("rollback"))
    counts.update(event["what"] for event in checker.of_kind("tally"))
    counts["reads"] = len(checker.of_kind("cat"))
    counts["reads with keys"] = sum(read["bytes"] > 0 for read in checker.of_kind("cat"))
    counts["faults at commit"] = sum(
        m["caught"] and "manifest" in m["bait"] for m in checker.of_kind("moment")
    )
    return counts


def main(name: str, out: Path, options: Event) -> None:
    if os.getpid() != 1:
        sys.exit("a trial changes mounts and routes, so run it only through `python3 -m tests.faults`")
    nodes, machines = SMALL_CLUSTERS[0 if name in SCENARIOS else int(name) % len(SMALL_CLUSTERS)]
    nodes, machines = CLUSTERS.get(name, (nodes, machines))
    if options["nodes"]:
        nodes, machines = options["nodes"], options["machines"] or options["nodes"]
    programs = Path(options["binary"]), Path(options["shim"])
    bed = Testbed(Setup(*programs, out, nodes, machines, RACKS.get(name, 0)))
    if options["sanitized"]:
        bed.record.add("sanitized")
    for node in bed.nodes if options["skip_fsync"] else ():
        node.disk.order("forgetful")
    try:
        play(bed, name, options)
    except Exception:  # noqa: BLE001
        bed.record.add("broken", promise="harness", what=traceback.format_exc())
    checker = Checker([event for event in bed.record.events if event.get("table") != STEADY_TABLE])
    print(json.dumps({"findings": checker.check(), "counts": count(checker) + count_paths(bed)}))


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]), json.loads(sys.argv[3]))

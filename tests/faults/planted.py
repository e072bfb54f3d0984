"""Plants each named bug, or all, in a scratch build of its own, and fails unless the harness finds it."""

import json
import os
import shlex
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD = REPOSITORY / "build"
SEEDS = "1-6"

# The source file, and the texts to replace in it.
BUGS = {
    "skipped-fsync": ("node/store/store.cpp", {"  file.sync();": ""}),
    "skipped-folder-fsync": ("node/store/store.cpp", {"sync_folder(folder_of(name.job()));": ""}),
    "range-counted-twice": (
        "job/budget/tally.cpp",
        {"entry.set_parts(metadata.parts());": "entry.set_parts(metadata.parts());"
         "if (range == 1) entry = result.manifest.ranges(0);"},
    ),
    "commit-before-second-copy": (
        "job/scheduling/scheduler.cpp",
        {"(mirror_first_ ? Safety::kMirrored : Safety::kSpread)": "Safety::kExposed",
         "if (command.target != kNoNode) run.set_recovery_target(command.target);": ""},
    ),
    "commit-without-asking": ("leader/jobs/job_run.cpp", {"    confirm();": "commit(*scheduler);"}),
    "prefix-sum-ignores-boundaries": ("job/copies/prefix_sum.cpp", {"lengthen(next.first_, lcp);": ""}),
    "removal-is-forgotten": ("leader/tables/table_changes.cpp", {".put_table(name, {})": ""}),
    "input-is-not-fixed": (
        "node/listing/job_lists.cpp",
        {"if (fixed.files() == 0) return walk({});": "if (fixed.files() > 0) return walk(patterns);"},
    ),
    "jobs-overtake": ("leader/jobs/job_queue.cpp", {"table_of(other) == table_of(record)": "false"}),
    "rollback-acts-twice": ("leader/tables/table_changes.cpp", {"  seen.add_requests(request);": ""}),
    "mirrored-version-goes": ("job/versions.cpp", {"wants_mirrored = true": "wants_mirrored = false"}),
    "degraded-read-counts-twice": ("client/reading/spread_cursor.cpp", {"if (!counted) ": ""}),
    "tail-of-another-line": ("exchange/packets.cpp", {"tails_->get(tail_++,": "tails_->get(tail_,"}),
    "job-keeps-taken-down-keys": ("leader/jobs/job_intake.cpp", {"!takedowns.empty())": "false)"}),
    "lifted-keys-stay-out": ("leader/planning/base_files.cpp", {"return !std::": "return false && !std::"}),
    "any-request-is-the-same": ("leader/jobs/job_history.cpp", {"!why.empty())": "false)"}),
    "cached-view-is-stale": (
        "client/reading/view_cache.cpp",
        {"host_.is_current(table->stamp)": "table->value"},
    ),
    "diff-shows-hidden-keys": ("client/reading/table_changes.cpp", {".matches(change.key)": ".matches({})"}),
    "guard-only-on-arrival": ("leader/jobs/job_run.cpp", {"check_table(context_.records, spec);": ""}),
}  # fmt: skip
# For those that the seeds' usual keys do not reach.
CASES = {
    "commit-without-asking": "owner_vanishes_just_before_commit",
    "degraded-read-counts-twice": "degraded_flapping_repeats",
    "tail-of-another-line": "degraded_cdx",
    "input-is-not-fixed": "input_one_gone",
    "job-keeps-taken-down-keys": "tended_calm",
    "lifted-keys-stay-out": "tended_calm",
    "any-request-is-the-same": "tended_calm",
    "jobs-overtake": "versions_in_order",
    "rollback-acts-twice": "versions_rollback",
    "mirrored-version-goes": "versions_two_machines_lost_keep_1",
    "cached-view-is-stale": "clerks_04",
    "diff-shows-hidden-keys": "clerks_04",
    "guard-only-on-arrival": "clerks_4",
}


def build_with(bug: str, folder: Path) -> Path:
    """Compiles one changed file, and links it ahead of the library that has the original."""
    name, changes = BUGS[bug]
    original, changed, binary = REPOSITORY / "src" / name, folder / f"{bug}.cpp", folder / bug
    text = original.read_text()
    for old, new in changes.items():
        if old not in text:
            sys.exit(f"{name} no longer has `{old}`: plant {bug} anew")
        text = text.replace(old, new)
    changed.write_text(text)
    commands = json.loads((BUILD / "compile_commands.json").read_text())
    words = shlex.split(next(entry["command"] for entry in commands if entry["file"] == str(original)))
    subprocess.run([*words[: words.index("-o")], "-w", "-c", changed, "-o", f"{binary}.o"], check=True)
    steps = subprocess.check_output(["ninja", "-t", "commands", "prefixsort"], cwd=BUILD, text=True)
    link = steps.splitlines()[-1].replace(" -o prefixsort ", f" {binary}.o -o {binary} ")
    subprocess.run(link, shell=True, check=True, cwd=BUILD)
    return binary


def is_caught(bug: str, folder: Path) -> bool:
    """Stops at the first finding, since a run that has lost data takes minutes to give up."""
    options = ["--binary", build_with(bug, folder), "--out", folder / f"{bug}-runs"]
    command = [sys.executable, "-m", "tests.faults", CASES.get(bug, SEEDS), *map(str, options)]
    with subprocess.Popen(
        command, cwd=REPOSITORY, stdout=subprocess.PIPE, text=True, process_group=0
    ) as runs:
        finding = next((line.strip() for line in runs.stdout or () if line.startswith("    ")), "")
        os.killpg(runs.pid, signal.SIGKILL)
    print(f"{bug}: {finding or 'NOT CAUGHT'}", flush=True)
    return bool(finding) and not finding.startswith("harness:")


def main() -> int:
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(3) as pool:
        return 0 if all(list(pool.map(lambda bug: is_caught(bug, Path(folder)), sys.argv[1:] or BUGS))) else 1


if __name__ == "__main__":
    sys.exit(main())

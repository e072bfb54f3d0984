"""Runs seeds and scenarios side by side, and keeps the record and logs of each that fails."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from .cases import SCENARIOS
from .inputs import SHAPES, USUAL_SHAPES
from .network import isolated
from .record import Event

REPOSITORY = Path(__file__).resolve().parents[2]


def expand(word: str) -> list[str]:
    if named := [name for name in SCENARIOS if word == "scenarios" or name.startswith(word)]:
        return named
    first, _, last = word.partition("-")
    return [str(seed) for seed in range(int(first), int(last or first) + 1)]


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.faults", description=__doc__)
    add = parser.add_argument
    add("runs", nargs="+", type=expand, help="SEED, FIRST-LAST, `scenarios`, or the start of some's names")
    add("--parallel", type=int, default=2 * len(os.sched_getaffinity(0)), help="runs at once")
    add("--nodes", type=int, help="by default 3 to 8, by seed")
    add("--machines", type=int, help="by default one for each of --nodes")
    add("--rounds", type=int, default=4, help="of one or two faults each")
    add("--outages", action="store_true", help="in place of the rounds, whole machines fail for long")
    add("--appender", action="store_true", help="a writer appends to a table of its own throughout")
    add("--job-kib", type=int, default=2048, help="the largest input")
    add("--shapes", nargs="+", choices=SHAPES, default=USUAL_SHAPES, help="of the seeds' keys")
    add("--binary", default=os.environ.get("PREFIXSORT_BINARY", str(REPOSITORY / "build" / "prefixsort")))
    add("--shim", default=str(REPOSITORY / "build" / "libdisk_shim.so"))
    add("--out", help="a new folder for the failures; by default a temporary one")
    add("--skip-fsync", action="store_true", help="plant a bug: data files are never really synced")
    add("--sanitized", action="store_true", help="the binary has a sanitizer, so its memory is not checked")
    add("--keep", action="store_true", help="keep the runs that pass too")
    return parser.parse_args()


def run_trial(name: str, options: Event) -> Event:
    folder = Path(options["out"]) / name
    folder.mkdir()
    started = time.monotonic()
    trial = [sys.executable, "-m", "tests.faults.trial", name, str(folder), json.dumps(options)]
    done = subprocess.run(
        isolated(*trial),
        cwd=REPOSITORY,
        env=os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"},
        capture_output=True,
        text=True,
        check=False,
    )
    result = json.loads(done.stdout or "{}") or {"findings": [f"harness: {done.stderr}"], "counts": {}}
    if not result["findings"] and not options["keep"]:
        shutil.rmtree(folder)
    return result | {"name": name, "seconds": time.monotonic() - started}


def main() -> int:
    options = vars(parse())
    names = list(dict.fromkeys(name for group in options.pop("runs") for name in group))
    out = Path(options["out"] or tempfile.mkdtemp(prefix="prefixsort-faults-")).resolve()
    out.mkdir(parents=True, exist_ok=True)
    options["out"] = str(out)
    for program in ("binary", "shim"):
        if not Path(options[program]).exists():
            sys.exit(f"{options[program]} is missing: run `make tools`")
        # A build in the meantime must not change what is tested.
        options[program] = str(shutil.copy(options[program], out / program))
    failed: list[str] = []
    counts: Counter[str] = Counter()
    with ThreadPoolExecutor(options["parallel"]) as pool:
        for future in as_completed([pool.submit(run_trial, name, options) for name in names]):
            result = future.result()
            counts.update(result["counts"])
            failed += [result["name"]] if result["findings"] else []
            head = f"{result['name']} {'FAILED' if result['findings'] else 'ok'} {result['seconds']:.0f} s"
            print(head, *result["findings"][:5], sep="\n    ", flush=True)
    print(", ".join(f"{name} {number}" for name, number in sorted(counts.items())))
    print(f"{len(names) - len(failed)} of {len(names)} passed")
    if failed:
        print(f"failed: {' '.join(failed)}; their records and logs are in {out}")
    return 1 if failed else 0


sys.exit(main())

"""Finds the cases and their marks, and runs each in network, mount and pid namespaces of its own."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from cluster_fixture import BINARY, REPOSITORY
from faults.network import isolated

HERE = Path(__file__).resolve().parent
MARKS = HERE / "open"
OLD_RELEASE = REPOSITORY / "build" / "releases" / "0.4.0"
FIRST_ON_PATH = {"catalogue/large-etcd-page-stops-elections": OLD_RELEASE.with_name("etcd-3.4.16") / "bin"}
MOST_SET_UPS = 5


class Outcome(NamedTuple):
    verdict: str  # "held", "bug", "skipped", "unlucky" or "broken"
    saw: str
    log: str
    seconds: float
    cpu_seconds: float
    folder: Path


class Mark(NamedTuple):
    issue: str
    can_miss: bool


def all_cases():
    """Each as PART/CASE."""
    paths = sorted(path for path in HERE.glob("*/[!_]*.py") if path.parent.name != "rig")
    return [f"{path.parent.name}/{path.stem.replace('_', '-')}" for path in paths]


def is_stress(name):
    return name.startswith("stress/")


def mark_of(name):
    path = MARKS / name.partition("/")[2]
    if not path.exists():
        return None
    issue, *rest = path.read_text().splitlines()
    return Mark(issue, "can miss" in rest)


def run_case(name, control=False, variants=()):
    """The first verdict counts. Only a set-up that missed its state by chance is made again."""
    for _ in range(MOST_SET_UPS - 1):
        if (outcome := run_once(name, control, variants)).verdict != "unlucky":
            return outcome
        shutil.rmtree(outcome.folder, ignore_errors=True)
    return run_once(name, control, variants)


def run_once(name, control, variants):
    # Not under pytest's folder, which other accounts may not enter.
    folder = Path(tempfile.mkdtemp(prefix="case-")).resolve()
    environment = {key: value for key, value in os.environ.items() if not key.startswith("AWS_")} | {
        "PYTHONPATH": str(HERE.parent),
        "PREFIXSORT_BINARY": str(BINARY.absolute()),
    }
    if name in FIRST_ON_PATH:
        environment["PATH"] = f"{FIRST_ON_PATH[name]}:{environment['PATH']}"
    # The shell stays, as the first process, to reap orphans.
    shell = ["bash", "-c", 'ip link set lo up && "$@"; exit $?', "-"]
    began = time.monotonic()
    with tempfile.NamedTemporaryFile() as result, tempfile.TemporaryFile() as log:
        words = [result.name, name, "control" if control else "trigger", *variants]
        command = isolated(*shell, sys.executable, "-u", "-m", "cases", *words)
        subprocess.call(
            command, cwd=folder, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )
        verdict, saw, cpu_seconds = json.loads(result.read() or '["broken", "it left no verdict", 0]')
        log.seek(0)
        text = log.read().decode(errors="replace")
    if verdict in ("held", "skipped") or verdict == "bug" and mark_of(name) and not control:
        shutil.rmtree(folder, ignore_errors=True)
    return Outcome(verdict, saw, text, time.monotonic() - began, cpu_seconds, folder)

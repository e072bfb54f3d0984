"""Runs one case inside its namespaces, and leaves the outcome in a file. `runner.py` starts this."""

import contextlib
import importlib
import json
import os
import signal
import sys
import traceback
from pathlib import Path

import pytest

from cases.rig.basics import AT_END, Unlucky

LIMIT_SECONDS = 900


def give_up(number, _):
    raise SystemExit(f"ended by {signal.Signals(number).name}")


def outcome_of(name, control, variants):
    try:
        with AT_END:
            module = importlib.import_module("cases." + name.replace("/", ".").replace("-", "_"))
            showed, saw = module.show(control, **dict.fromkeys(variants, True))
        return "bug" if showed else "held", saw
    except pytest.skip.Exception as lack:
        return "skipped", lack.msg
    except Unlucky as miss:
        return "unlucky", str(miss)
    except BaseException as error:
        traceback.print_exc()
        return "broken", repr(error)


def cpu_seconds():
    """Of all that the case has started. What ends with the namespace is counted to no parent."""
    ticks = 0
    for process in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{process}/stat").read_bytes().rpartition(b")")[2].split()
            ticks += sum(map(int, fields[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


if __name__ == "__main__":
    # A handler for SIGINT also keeps children from inheriting a background job's habit of ignoring it.
    for number in (signal.SIGALRM, signal.SIGINT, signal.SIGTERM):
        signal.signal(number, give_up)
    signal.alarm(LIMIT_SECONDS)
    path, name, mode, *variants = sys.argv[1:]
    Path(path).write_text(json.dumps([*outcome_of(name, mode == "control", variants), cpu_seconds()]))
    sys.stdout.flush()
    os._exit(0)  # waits for no thread. The kernel ends what the case has started.

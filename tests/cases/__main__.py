"""Runs one case inside its namespaces, and leaves the outcome in a file. `runner.py` starts this."""

import importlib
import json
import os
import signal
import sys
import traceback
from pathlib import Path

import pytest

from cases.rig.basics import AT_END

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
    except BaseException as error:
        traceback.print_exc()
        return "broken", repr(error)


if __name__ == "__main__":
    # A handler for SIGINT also keeps children from inheriting a background job's habit of ignoring it.
    for number in (signal.SIGALRM, signal.SIGINT, signal.SIGTERM):
        signal.signal(number, give_up)
    signal.alarm(LIMIT_SECONDS)
    path, name, mode, *variants = sys.argv[1:]
    Path(path).write_text(json.dumps(outcome_of(name, mode == "control", variants)))
    sys.stdout.flush()
    os._exit(0)  # waits for no thread. The kernel ends what the case has started.

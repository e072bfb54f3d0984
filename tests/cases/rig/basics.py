"""What any case may use. A case starts in an empty folder, and all of its processes end with it."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from cluster_fixture import wait_until

ROOT = os.getcwd()
AT_END = contextlib.ExitStack()
BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def need(is_there, what):
    """Skips the case. This is for what the machine lacks, and never for what the program does."""
    if not is_there:
        pytest.skip(f"needs {what}")


def need_program(name):
    need(shutil.which(name), f"{name}: run scripts/setup --test")


def need_root(purpose):
    """Not just the root of a user namespace."""
    need(int(Path("/proc/self/uid_map").read_text().split()[2]) > 1, f"root, for {purpose}")


def need_cores(count):
    need(len(os.sched_getaffinity(0)) >= count, f"{count} cores")


class Unlucky(Exception):
    """The set-up did not lead to the state that the case is about, so nothing was judged."""


def need_luck(has_come, otherwise):
    """For what no promise settles: where a copy lies, who leads, or whether a signal came in time.
    The runner then sets the case up anew."""
    if not has_come:
        raise Unlucky(otherwise)


def shell(command, text=None, check=True):
    done = subprocess.run(command, shell=True, input=text, capture_output=True, text=True)
    assert not check or done.returncode == 0, f"{command}: {done.stderr}"
    return done.stdout


def until(condition, what="a condition", seconds=60):
    """If the condition stays false, the case could not run."""
    return wait_until(condition, what, seconds)


def wait(condition, seconds, gap=0.3):
    """Returns the condition's last value, for the case to judge."""
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() <= end:
        time.sleep(gap)
    return value

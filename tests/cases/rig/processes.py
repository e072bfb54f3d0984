"""Looks at processes. The case's pid namespace has none but its own."""

import contextlib
import os
import re
from pathlib import Path


def processes_with(*words):
    first = Path("/proc/1/cmdline").read_text(errors="replace").split("\0")
    assert "cases" in first, "outside the runner's pid namespace, this would find other people's processes"
    found = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if set(words) <= set((path / "cmdline").read_text(errors="replace").split("\0")):
                found.append(int(path.name))
    return found


def signal_all(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def peak_mib(pid):
    """The highest resident memory so far, or 0 if the process has ended."""
    with contextlib.suppress(OSError):
        if found := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text()):
            return int(found[1]) / 1024
    return 0


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

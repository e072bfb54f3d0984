"""A host's kernel counters, once a second: the check on what a node says of itself."""

import bisect
import itertools
import re
import time
from pathlib import Path
from typing import NamedTuple

from ..rig.traffic import cpu_seconds

SECTOR_BYTES = 512
TICKS_PER_S = 100
WHOLE_DISK = re.compile(r"(x?v|s)d[a-z]|nvme\d+n\d+")


class Counters(NamedTuple):
    """Times are in seconds, and those of cores are the mean of all cores. The rest are bytes."""

    unix_s: float
    process: float
    idle: float
    on_disk: float  # idle, while a thread waited for a disk
    stolen: float
    received: float
    sent: float
    read: float
    written: float


def _read(pid: int, interface: str) -> Counters:
    everything, *lines = Path("/proc/stat").read_text().splitlines()
    cores = sum(line.startswith("cpu") for line in lines)
    _, _, _, idle, on_disk, _, _, stolen = (int(one) / TICKS_PER_S / cores for one in everything.split()[1:9])
    link = Path("/sys/class/net", interface, "statistics")
    received, sent = (int((link / name).read_text()) for name in ("rx_bytes", "tx_bytes"))
    rows = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    disks = [row for row in rows if WHOLE_DISK.fullmatch(row[2])]
    read, written = (SECTOR_BYTES * sum(int(row[column]) for row in disks) for column in (5, 9))
    process = cpu_seconds([pid]) / cores
    return Counters(time.time(), process, idle, on_disk, stolen, received, sent, read, written)


def record(pid: int, interface: str, path: Path) -> None:
    """For as long as the process lives."""
    with path.open("w") as file:
        while Path(f"/proc/{pid}/exe").exists():
            print(*(round(value, 2) for value in _read(pid, interface)), file=file, flush=True)
            time.sleep(1)


class Recording:
    """One host's counters, by the seconds since `start_unix_s`. The hosts' clocks must agree."""

    def __init__(self, path: Path, start_unix_s: float) -> None:
        lines = path.read_text().split("\n")[:-1]
        self._rows = [Counters(*map(float, line.split())) for line in lines]
        self._start_unix_s = start_unix_s

    def _at(self, second: float) -> list[float]:
        unix_s = self._start_unix_s + second
        position = min(max(bisect.bisect(self._rows, (unix_s,)), 1), len(self._rows) - 1)
        before, after = self._rows[position - 1 : position + 1]
        share = (unix_s - before.unix_s) / (after.unix_s - before.unix_s)
        return [then + (now - then) * share for then, now in zip(before, after)]

    def rise(self, first_s: float, last_s: float) -> Counters:
        return Counters(*(now - then for then, now in zip(self._at(first_s), self._at(last_s))))

    def reached(self, counter: str, share: float, first_s: float, last_s: float) -> float:
        """When it had done that share of what it did between the two times."""
        goal = share * getattr(self.rise(first_s, last_s), counter)
        seconds = itertools.count(first_s, 0.25)
        return next(second for second in seconds if getattr(self.rise(first_s, second), counter) >= goal)

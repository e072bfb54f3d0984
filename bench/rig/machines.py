"""What makes a host slower than this machine: a share of its cores, and a slow disk."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .shell import BUILD, Command, run, wait_until

CGROUPS = Path("/sys/fs/cgroup")
# Short, so that a slow core is not a fast one with long pauses.
PERIOD_US = 10_000


@dataclass(frozen=True)
class Machines:
    core_share: float = 1  # of each of a node's cores
    slow_nodes: int = 0  # the last ones, which have `slow_share` of that
    slow_share: float = 1
    disk_mb_s: float = 0  # 0 leaves the disk as it is
    disk_iops: float = 0

    def share_of(self, node: int, nodes: int) -> float:
        return self.core_share * (self.slow_share if node >= nodes - self.slow_nodes else 1)


@dataclass(frozen=True)
class CoreQuota:
    """A control group. It holds its processes to their share only while `enforced`."""

    folder: Path
    cores: float

    def join(self) -> Command:
        """Goes before a command."""
        return ["sh", "-c", 'echo $$ > "$0" && exec "$@"', self.folder / "cgroup.procs"]

    @contextlib.contextmanager
    def enforced(self) -> Iterator[None]:
        self._set(round(self.cores * PERIOD_US))
        try:
            yield
        finally:
            self._set(None)

    def _set(self, quota_us: int | None) -> None:
        if self.folder.parent == CGROUPS:
            (self.folder / "cpu.max").write_text(f"{quota_us or 'max'} {PERIOD_US}")
        else:
            (self.folder / "cpu.cfs_period_us").write_text(str(PERIOD_US))
            (self.folder / "cpu.cfs_quota_us").write_text(str(quota_us or -1))


@contextlib.contextmanager
def core_quota(name: str, cores: float) -> Iterator[CoreQuota]:
    version_1 = CGROUPS / "cpu"
    folder = (version_1 if version_1.is_dir() else CGROUPS) / name
    folder.mkdir()
    try:
        yield CoreQuota(folder, cores)
    finally:
        wait_until(lambda: not (folder / "cgroup.procs").read_text(), f"the processes of {folder} to end")
        folder.rmdir()


def slow_disk(machines: Machines, path: Path) -> Command:
    """Goes before a command, whose files on the file system of `path` are then on a slow disk."""
    source, library = Path(__file__).with_name("slow_disk.cpp"), BUILD / "slow_disk.so"
    if not library.exists() or library.stat().st_mtime < source.stat().st_mtime:
        run(["c++", "-std=c++20", "-O2", "-shared", "-fPIC", "-o", library, source])
    settings = {"PATH": path, "MB_S": machines.disk_mb_s, "IOPS": machines.disk_iops}
    return ["env", f"LD_PRELOAD={library}", *(f"SLOW_DISK_{key}={value}" for key, value in settings.items())]

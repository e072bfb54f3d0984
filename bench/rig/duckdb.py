"""DuckDB as a peer: one process with all the nodes' cores, no network, and one copy that is never synced."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from .shell import Command, run
from .trial import Trial
from .workload import Workload


def _quoted(path: Path) -> str:
    return "'" + str(path).replace("'", "''") + "'"


def duckdb_command(program: str, files: list[Path], output: Path, threads: int, memory_mib: int) -> list[str]:
    """It reads lines as UTF-8 text, so it cannot sort binary keys."""
    plain = "delim = e'\\x01', quote = '', escape = '', header = false"
    source = f"read_csv([{', '.join(map(_quoted, files))}], {plain}, columns = {{'key': 'VARCHAR'}})"
    script = (
        f"SET threads = {threads}; SET memory_limit = '{memory_mib}MiB';"
        f"SET temp_directory = {_quoted(output.parent / 'duckdb')};"
        f"COPY (SELECT key FROM {source} ORDER BY key) TO {_quoted(output)} ({plain.replace(' =', '')})"
    )
    return [program, "-c", script]


@dataclass
class DuckDb:
    program: Path
    cores: set[int]
    workload: Workload
    work: Path
    name: str = "duckdb"

    def sort(self, trial: Trial) -> None:
        files, threads = sorted(self.workload.folder.glob("*/*")), len(self.cores)
        command = duckdb_command(str(self.program), files, self.work / "output", threads, 1024 * threads)
        run(["taskset", "-c", ",".join(map(str, self.cores)), *command])

    def settle(self, trial: Trial) -> bool:
        return False

    def part_readers(self) -> Sequence[Command]:
        return [["cat", self.work / "output"]]

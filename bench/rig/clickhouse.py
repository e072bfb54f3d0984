"""ClickHouse as a peer, on DuckDB's terms. It runs in Node.js, from its makers' package `chdb`."""

from dataclasses import dataclass

from .duckdb import DuckDb
from .shell import run
from .trial import Trial

# The settings let it sort in memory, with every core.
_SCRIPT = """
const [chdb, input, output, threads] = process.argv.slice(1);
require(chdb).queryBind(
  `INSERT INTO FUNCTION file({output:String}, LineAsString)
   SELECT line FROM file({input:String}, LineAsString) ORDER BY line
   SETTINGS max_threads = ${threads}, max_bytes_ratio_before_external_sort = 0`,
  {input, output},
);
"""


@dataclass
class ClickHouse(DuckDb):
    name: str = "clickhouse"

    def sort(self, trial: Trial) -> None:
        words = [self.program, self.workload.folder / "*" / "*", self.work / "output"]
        cores = ",".join(map(str, self.cores))
        run(["taskset", "-c", cores, "node", "-e", _SCRIPT, *words, str(len(self.cores))])

"""Small merges by the direct exchange and by two hops, in turns on one cluster. Every table is checked."""

import argparse
import json
import os
import shutil
import signal
import statistics
import tempfile
import time
from pathlib import Path

from .rig.answers import Summary, add_up, check_parts, summarize
from .rig.shell import BUILD, BenchError, run
from .rig.traffic import cpu_seconds
from .scale import TABLE, Figures, LocalCluster


class Nights:
    def __init__(self, cluster: LocalCluster, work: Path, table_bytes: int) -> None:
        self.cluster, self.work, self.table_bytes = cluster, work, table_bytes
        status = cluster.ask("cluster", "status", "--json")
        self.leader = status["leader"]
        self.pids = {node["name"]: node["pid"] for node in status["nodes"]}
        self.given: list[Summary] = []

    def logged(self, name: str, event: str) -> int:
        return (self.cluster.folder / "logs" / f"node-{name}.log").read_text().count(event)

    def kill_a_middle(self, rounds: dict[str, int]) -> None:
        """One that has yet to answer its holders when the first has done so."""
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            busy = [name for name in rounds if self.logged(name, "slices_passed_on") == rounds[name]]
            if len(busy) < len(rounds):
                doomed = [name for name in busy if name != self.leader][-1]
                os.kill(self.pids.pop(doomed), signal.SIGKILL)
                return
        raise BenchError("no slices went through a middle")

    def run(self, verb: str, percent: float = 0, kill: bool = False) -> Figures:
        folder = self.work / "input" / str(len(self.given))
        shape = [f"--size={self.table_bytes}", f"--shards={len(self.pids)}"]
        if percent:
            shape += [f"--nights=first,appended:{len(self.given)}", "--only=added", f"--add={percent / 100}"]
        run([self.cluster.binary, "gen", "urls", *shape, "--dir", folder])
        self.given += summarize([["cat", *folder.iterdir()]])
        rounds = {name: self.logged(name, "slices_passed_on") for name in self.pids}
        cpu = {name: cpu_seconds([pid]) for name, pid in self.pids.items()}
        job = run(self.cluster.command(verb, TABLE, "--shared", folder / "*", "--detach")).strip()
        if kill:
            self.kill_a_middle(rounds)
        run(self.cluster.command("job", "wait", job))
        used = sum(cpu_seconds([pid]) - cpu[name] for name, pid in self.pids.items())
        run(self.cluster.command("job", "wait", job, "--mirrored"))
        shutil.rmtree(folder)
        report = self.cluster.ask("job", "report", job)
        if report["bytes"]["sort"] > report["sort_bound"]:
            raise BenchError("the bound is broken")
        readers = [self.cluster.command("cat", TABLE, f"--part={part}") for part in range(report["parts"])]
        found = check_parts(readers, add_up(self.given), 8)
        if found != report["distinguishing_prefix_sum"]:
            raise BenchError("wrong answer: the report has another D than the table")
        return {key: report[key] for key in ("seconds", "ranges", "races", "crashed", "repeated_bytes")} | {
            "messages": statistics.median(node["messages"] for node in report["per_node"]),
            "sort_mb": round(report["bytes"]["sort"] / 1e6, 1),
            "cpu_seconds": round(used, 1),
            "rounds": sum(self.logged(name, "slices_passed_on") - rounds[name] for name in rounds),
            "middles_lost_so_far": sum(self.logged(name, "middle_lost") for name in rounds),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--node-mb", type=int, default=10, help="of the table, for each node")
    parser.add_argument("--merges", type=float, nargs="+", default=[0.1, 2], metavar="PERCENT")
    parser.add_argument("--memory", default="512M")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--kill", action="store_true", help="end with a night that loses a middle")
    parser.add_argument("--binary", type=Path, default=BUILD / "prefixsort")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="pshops-") as folder:
        work = Path(folder)
        os.environ["PREFIXSORT_HOPS_FILE"] = str(work / "hops")
        (work / "input").mkdir()
        cluster = LocalCluster(options.binary.resolve(), work / "cluster")
        shape = [f"--nodes={options.nodes}", f"--machines={options.nodes}", "--threads=1"]
        shape += [f"--memory={options.memory}", f"--input-root={work}/input"]
        try:
            run(cluster.command("cluster", "up", "--dir", cluster.folder, *shape))
            nights = Nights(cluster, work, options.nodes * options.node_mb * 10**6)
            print("first night", json.dumps(nights.run("submit")), flush=True)
            for size in options.merges:
                for hops in "12" * options.repeats:
                    (work / "hops").write_text(hops)
                    print(f"{size}%, hops {hops}", json.dumps(nights.run("merge", size)), flush=True)
            if options.kill:
                print("killed", json.dumps(nights.run("merge", options.merges[-1], kill=True)), flush=True)
        finally:
            run(cluster.command("cluster", "down"))


if __name__ == "__main__":
    main()

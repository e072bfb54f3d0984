"""Sorts on ever more node processes on this machine, checks each output, and prints what grew.

python3 -m bench.scale --nodes 16 64 256 1000 --json scale.json
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .rig.answers import READERS, add_up, check_parts, summarize
from .rig.shell import BUILD, BenchError, Command, run, wait_until

Figures = dict[str, Any]
TABLE = "scale"


class LocalCluster:
    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary = binary
        self.folder = folder

    def command(self, *words: str | Path) -> Command:
        return ["env", f"PREFIXSORT_CLUSTER={self.folder / 'cluster.json'}", self.binary, *words]

    def ask(self, *words: str) -> Figures:
        answer: Figures = json.loads(run(self.command(*words)))
        return answer


def status_number(pid: int, field: str) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next((int(line.split()[1]) for line in lines if line.startswith(field)), 0)


def _cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def _sockets(pid: int) -> int:
    count = 0
    for entry in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            count += str(entry.readlink()).startswith("socket:")
    return count


@contextlib.contextmanager
def _peak_sockets(pids: list[int], figures: Figures) -> Iterator[None]:
    """Watches only a few nodes, since listing a million sockets would be a load of its own."""
    stop = threading.Event()
    peaks = dict.fromkeys(pids, 0)

    def watch() -> None:
        while True:
            last = stop.wait(1)
            for pid in pids:
                peaks[pid] = max(peaks[pid], _sockets(pid))
            if last:
                return

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield
    finally:
        stop.set()
        watcher.join()
    figures["leader_sockets"] = peaks.pop(pids[0])
    figures["node_sockets"] = sum(peaks.values()) / len(peaks)


def _kill_at_half(cluster: LocalCluster, job: str, pids: list[int]) -> None:
    def half_done() -> bool:
        view = cluster.ask("job", "status", job, "--json")
        if view["state"] not in ("queued", "running"):
            raise BenchError(f"the job was {view['state']} before a machine could be killed")
        return bool(view["phase"] == "exchanging" and 2 * view["done"] >= view["total"])

    wait_until(half_done, "half of the exchange", 3600)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)


def _from_report(report: Figures, leader: str) -> Figures:
    nodes = report["per_node"]
    kept = ["seconds", "input_bytes", "sort_bound", "etcd_bytes", "ranges", "races", "phases"]
    its = next(node for node in nodes if node["name"] == leader)
    return {key: report[key] for key in [*kept, "crash_free", "coordinator_cpu_seconds"]} | {
        "wire_bytes": report["total_bytes"] - report["bytes"]["mirror"],
        "sort_bytes": report["bytes"]["sort"],
        "messages": sum(node["messages"] for node in nodes),
        "cpu_seconds": sum(node["cpu_seconds"] for node in nodes),
        "most_sample_bytes": max(node["sample_bytes"] for node in nodes),
        "most_received_bytes": max(node["received"] for node in nodes),
        "leader_bytes": its["sent"] + its["received"],
    }


def _sort(cluster: LocalCluster, shards: Path, kill_machine: bool) -> Figures:
    status = cluster.ask("cluster", "status", "--json")
    leader = next(node for node in status["nodes"] if node["name"] == status["leader"])
    others = [node for node in status["nodes"] if node["machine"] != leader["machine"]]
    doomed = [node for node in others if kill_machine and node["machine"] == others[-1]["machine"]]
    survivors = [node["pid"] for node in status["nodes"] if node not in doomed]
    watched = [node["pid"] for node in others if node not in doomed]
    etcd_before = sum(_cpu_seconds(member["pid"]) for member in status["etcd"])

    figures: Figures = {"killed_nodes": len(doomed), "load_before": os.getloadavg()[0]}
    with _peak_sockets([leader["pid"], *watched[:: 1 + len(watched) // 8]], figures):
        job = run(cluster.command("submit", TABLE, "--shared", shards / "*", "--detach")).strip()
        if doomed:
            _kill_at_half(cluster, job, [node["pid"] for node in doomed])
        run(cluster.command("job", "wait", job))
    figures["etcd_cpu_seconds"] = sum(_cpu_seconds(member["pid"]) for member in status["etcd"]) - etcd_before
    figures["threads"] = sum(status_number(pid, "Threads") for pid in survivors)
    figures |= _from_report(cluster.ask("job", "report", job), leader["name"])

    run(cluster.command("job", "wait", job, "--mirrored"))
    report = cluster.ask("job", "report", job)
    figures |= {"parts": report["parts"], "mirrored_seconds": report["phases"]["mirrored"]}
    figures["mirror_bytes"] = report["bytes"]["mirror"]
    # The kernel's own high-water marks, over the start, the job and the mirror.
    peaks = sorted(status_number(pid, "VmHWM") << 10 for pid in survivors)
    return figures | {
        "most_memory_bytes": peaks[-1],
        "median_memory_bytes": peaks[len(peaks) // 2],
        "leader_memory_bytes": status_number(leader["pid"], "VmHWM") << 10,
    }


def _merge(cluster: LocalCluster, shards: Path) -> Figures:
    report = cluster.folder / "report.json"
    start = time.monotonic()
    run(cluster.command("merge", TABLE, "--shared", shards / "*", "--report", report))
    figures: Figures = {"command_seconds": round(time.monotonic() - start, 2)}
    told = json.loads(report.read_text())
    leader = cluster.ask("cluster", "status", "--json")["leader"]
    for name in ("messages", "cpu_seconds"):
        by_node = {node["name"]: node[name] for node in told["per_node"]}
        figures |= {f"leader_{name}": by_node[leader], f"median_{name}": statistics.median(by_node.values())}
    return {"seconds": told["seconds"]} | figures


def _measure(options: argparse.Namespace, nodes: int, work: Path) -> Figures:
    shards = options.input or work / "input"
    generate: Command = [options.binary, "gen", options.kind, "--shards", str(nodes)]
    if not options.input:
        run([*generate, f"--size={nodes * options.node_mb * 1_000_000}", "--dir", shards])
    files = sorted(shards.iterdir())
    given = summarize([["cat", *files[at::16]] for at in range(min(16, len(files)))])

    cluster = LocalCluster(options.binary, work / "cluster")
    machines = max(4, nodes // options.machine_nodes)
    shape = ["--nodes", str(nodes), "--machines", str(machines), "--memory", options.memory, "--threads", "1"]
    (work / "added").mkdir()
    shape += ["--input-root", work / "added"]
    start = time.monotonic()
    try:
        run(cluster.command("cluster", "up", "--dir", cluster.folder, "--input-root", shards, *shape))
        figures: Figures = {"nodes": nodes, "machines": machines, "ready_seconds": time.monotonic() - start}
        figures |= _sort(cluster, shards, options.kill_machine)
        for night, percent in enumerate(options.merges, 2):
            added = work / "added" / str(night)
            size = round(figures["input_bytes"] * percent / 100)
            run([*generate, f"--size={size}", f"--seed={night}", "--dir", added])
            given += summarize([["cat", *added.iterdir()]])
            figures[f"night_{night}"] = _merge(cluster, added)
        parts = range(len(cluster.ask("ls", TABLE, "--json")["parts"]))
        readers = [cluster.command("cat", TABLE, "--part", str(part)) for part in parts]
        start = time.monotonic()
        check_parts(readers, add_up(given), options.readers)
        figures["read_seconds"] = time.monotonic() - start
    finally:
        run(cluster.command("cluster", "down"))
        if options.logs:
            options.logs.mkdir(parents=True, exist_ok=True)
            logs = (f"== {log}\n{log.read_text()}" for log in sorted(cluster.folder.rglob("*.log")))
            (options.logs / f"{nodes}-nodes.log").write_text("".join(logs))
    return figures


def _parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.scale", description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("--nodes", type=int, nargs="+", default=[16, 64, 256, 1000])
    add("--machine-nodes", type=int, default=10, help="nodes to a machine label (%(default)s)")
    add("--memory", default="64M", help="a node's (%(default)s)")
    add("--kind", default="urls", help="what `prefixsort gen` writes (%(default)s)")
    add("--node-mb", type=int, default=10, help="and how much for each node (%(default)s)")
    add("--input", type=lambda text: Path(text).resolve(), metavar="DIR", help="plain-text files instead")
    add("--kill-machine", action="store_true", help="kill one machine's nodes halfway through the exchange")
    add("--merges", type=float, nargs="+", default=[], metavar="PERCENT", help="then add so much, in turn")
    add("--readers", type=int, default=READERS, help="parts that are read back at once (%(default)s)")
    add("--binary", type=Path, default=BUILD / "prefixsort")
    add("--disk", default=tempfile.gettempdir(), metavar="DIR", help="/dev/shm is memory-backed")
    add("--json", type=Path, metavar="FILE", help="append each run here, as one line")
    add("--logs", type=Path, metavar="DIR", help="keep the nodes' logs here")
    return parser.parse_args()


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = _parse_options()
    try:
        for nodes in options.nodes:
            with tempfile.TemporaryDirectory(prefix="psscale-", dir=options.disk) as work:
                figures = _measure(options, nodes, Path(work))
            for name, value in figures.items():
                print(f"{name:26}{f'{value:,.2f}' if isinstance(value, float) else value}")
            print(flush=True)
            if options.json:
                with options.json.open("a") as lines:
                    lines.write(json.dumps(figures) + "\n")
    except BenchError as error:
        sys.exit(f"bench: {error}")


if __name__ == "__main__":
    main()

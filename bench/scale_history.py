"""Runs hundreds of tiny jobs on many nodes, and prints what their records cost the leader and its successor.

python3 -m bench.scale_history --nodes 1000 --jobs 300
"""

import argparse
import os
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .rig.shell import BUILD, run
from .scale import LocalCluster, status_number


def _leader_pid(cluster: LocalCluster) -> int:
    status = cluster.ask("cluster", "status", "--json")
    return next(int(node["pid"]) for node in status["nodes"] if node["name"] == status["leader"])


def _show(cluster: LocalCluster, moment: str, *words: str) -> None:
    start = time.monotonic()
    run(cluster.command(*words))
    took = f"`{' '.join(words)}` took {time.monotonic() - start:.2f} s"
    peak_mib = status_number(_leader_pid(cluster), "VmHWM") >> 10
    print(f"{moment}: {took}; the leader's peak is {peak_mib} MiB", flush=True)


def _measure(cluster: LocalCluster, inputs: Path, jobs: int) -> None:
    submit = cluster.command("submit", "t", "--local", inputs / "{node}")
    _show(cluster, "At first", "job", "list")
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(run, [submit] * jobs))
    _show(cluster, f"After {jobs} jobs", "job", "list")
    os.kill(_leader_pid(cluster), signal.SIGKILL)
    _show(cluster, "With the leader killed", "ls")


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(prog="python3 -m bench.scale_history", description=__doc__)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=300)
    parser.add_argument("--binary", type=Path, default=BUILD / "prefixsort")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="psscale-", dir="/dev/shm") as work:
        inputs, cluster = Path(work, "input"), LocalCluster(options.binary, Path(work, "cluster"))
        inputs.mkdir()
        for node in range(options.nodes):
            (inputs / f"n{node}").write_text("".join(f"{key}\n" for key in range(node, 10_000, 997)))
        shape = f"--nodes {options.nodes} --machines {max(4, options.nodes // 10)} --memory 64M --threads 1"
        folders: list[str | Path] = ["--dir", cluster.folder, "--input-root", inputs]
        try:
            run(cluster.command("cluster", "up", *folders, *shape.split()))
            _measure(cluster, inputs, options.jobs)
        finally:
            run(cluster.command("cluster", "down"))


if __name__ == "__main__":
    main()

"""Draws the runs that `bench.scale --json` recorded. Needs matplotlib.

python3 -m bench.scale_chart scale.json scale.svg
"""

import json
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from matplotlib import pyplot

Measure = Callable[[dict[str, Any]], float]

PANELS: dict[str, dict[str, Measure]] = {
    "Bytes to commit / input": {
        "wire": lambda run: run["wire_bytes"] / run["input_bytes"],
        "sort": lambda run: run["sort_bytes"] / run["input_bytes"],
        "bound on sort": lambda run: run["sort_bound"] / run["input_bytes"],
    },
    "Messages a node": {"mean": lambda run: run["messages"] / run["nodes"]},
    "Open sockets": {"leader": lambda run: run["leader_sockets"], "others": lambda run: run["node_sockets"]},
    "Peak memory of a node, MiB": {
        "most": lambda run: run["most_memory_bytes"] / 2**20,
        "leader": lambda run: run["leader_memory_bytes"] / 2**20,
        "median": lambda run: run["median_memory_bytes"] / 2**20,
    },
    "CPU seconds": {
        "etcd, all members": lambda run: run["etcd_cpu_seconds"],
        "mean node": lambda run: run["cpu_seconds"] / run["nodes"],
        "coordinator": lambda run: run["coordinator_cpu_seconds"],
    },
    "Control bytes, kB": {
        "to and from etcd": lambda run: run["etcd_bytes"] / 1000,
        "most samples taken in": lambda run: run["most_sample_bytes"] / 1000,
    },
}


def main() -> None:
    runs = [json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()]
    nodes = [run["nodes"] for run in runs]
    pyplot.rcParams.update({"svg.fonttype": "none", "axes.spines.top": False, "axes.spines.right": False})
    figure, grid = pyplot.subplots(2, 3, figsize=(11, 6), layout="constrained")
    for axes, (title, lines) in zip(grid.flat, PANELS.items(), strict=True):
        for label, measure in lines.items():
            axes.plot(nodes, [measure(run) for run in runs], marker="o", label=label)
        axes.set(title=title, xscale="log", xlabel="nodes", ylim=(0, 1.4 * axes.get_ylim()[1]))
        axes.set_xticks(nodes, [f"{count:,}" for count in nodes])
        axes.minorticks_off()
        axes.legend(frameon=False, loc="upper left", ncols=2, fontsize="small")
    figure.suptitle(f"{runs[0]['input_bytes'] / nodes[0] / 1e6:.0f} MB of keys a node, on one machine")
    figure.savefig(sys.argv[2])


if __name__ == "__main__":
    main()

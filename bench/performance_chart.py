"""Draws runs that `bench.rig --json` recorded, one panel for each file. Needs matplotlib.

python3 -m bench.performance_chart chart.svg prefixsort,Spark,DuckDB URLs=urls.json CDX=cdx.json

The second argument names the contenders, in the order in which they ran.
"""

import json
import statistics
import sys
from pathlib import Path
from typing import Any

from matplotlib import pyplot

COLOURS = ("#1f6fb2", "#6b7785", "#b85c14")


def draw_bar(axes: Any, row: int, trials: list[dict[str, Any]]) -> None:
    colour = COLOURS[row % len(COLOURS)]
    times_s = [trial["seconds"] for trial in trials]
    median_s = statistics.median(times_s)
    copies = "2 copies" if trials[0]["report"] else "1 copy, not synced"
    axes.barh(row, median_s, height=0.62, color=colour)
    axes.plot([min(times_s), max(times_s)], [row, row], color="black")
    axes.text(0.3, row, f"{median_s:.1f} s, {copies}", va="center", color="white", weight="bold", size=8)
    if trials[0]["mirrored_seconds"]:
        mirrored_s = statistics.median(trial["mirrored_seconds"] for trial in trials)
        axes.barh(row, mirrored_s - median_s, left=median_s, height=0.62, color=colour, alpha=0.2)
        axes.text(mirrored_s + 0.3, row, f"mirrored at {mirrored_s:.1f} s", va="center", size=8)


def draw_panel(axes: Any, title: str, names: list[str], figures: dict[str, Any]) -> None:
    contenders = dict.fromkeys(trial["contender"] for trial in figures["trials"])
    for row, contender in enumerate(contenders):
        draw_bar(axes, row, [trial for trial in figures["trials"] if trial["contender"] == contender])
    axes.set_yticks(range(len(names)), names)
    axes.set_ylim(len(names) - 0.5, -0.5)
    axes.margins(x=0.03)
    axes.set_title(title, loc="left", size=10, weight="bold")
    axes.spines[["top", "right"]].set_visible(False)


def main() -> None:
    output, names, *panels = sys.argv[1:]
    pyplot.rcParams["svg.fonttype"] = "none"
    figure, grid = pyplot.subplots(
        len(panels), figsize=(10, 1.7 * len(panels)), sharex=True, squeeze=False, layout="constrained"
    )
    for (axes,), panel in zip(grid, panels, strict=True):
        title, _, path = panel.partition("=")
        draw_panel(axes, title, names.split(","), json.loads(Path(path).read_text()))
    grid[-1][0].set_xlabel("Seconds: the median, with the range in black")
    figure.savefig(output, metadata={"Date": None})


if __name__ == "__main__":
    main()

"""Counts the pairs of machines that a table could not lose together, from where its files really are.

python3 -m bench.loss_odds --machines 16 100
"""

import argparse
import itertools
import tempfile
from pathlib import Path

from .rig.shell import BUILD, run
from .scale import LocalCluster


def _fatal_pairs(cluster: LocalCluster, mirror: str, shards: Path) -> tuple[int, int]:
    """Returns their number, and the number of parts."""
    words = ["--shared", str(shards / "*"), "--mirror", mirror, "--detach"]
    job = run(cluster.command("submit", mirror, *words)).strip()
    run(cluster.command("job", "wait", job, *([] if mirror == "never" else ["--mirrored"])))
    parts = cluster.ask("ls", mirror, "--json")["parts"]
    holders = {frozenset(part["machines"]) for part in parts}
    machines = {node["machine"] for node in cluster.ask("cluster", "status", "--json")["nodes"]}
    # Every machine is an origin of every range here, so a lone segment's owner needs all the others.
    pairs = itertools.combinations(machines, 2)
    return sum(any(held <= set(pair) for held in holders) for pair in pairs), len(parts)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.loss_odds", description=__doc__.splitlines()[0])
    parser.add_argument("--machines", type=int, nargs="+", default=[16])
    parser.add_argument("--size", default="2G", help="of the generated input (%(default)s)")
    options = parser.parse_args()
    for machines in options.machines:
        with tempfile.TemporaryDirectory() as work:
            cluster = LocalCluster(BUILD / "prefixsort", Path(work) / "cluster")
            shards = Path(work) / "input"
            run(cluster.command("gen", "--size", options.size, "--dir", shards))
            shape = ["--nodes", str(machines), "--memory", "128M", "--threads", "1"]
            try:
                run(cluster.command("cluster", "up", "--dir", cluster.folder, "--input-root", shards, *shape))
                for mirror in ("never", "after-commit", "before-commit"):
                    fatal, parts = _fatal_pairs(cluster, mirror, shards)
                    pairs = machines * (machines - 1) // 2
                    print(f"{machines} machines, {parts} parts, {mirror}: {fatal} of {pairs} pairs lose keys")
            finally:
                run(cluster.command("cluster", "down"))


if __name__ == "__main__":
    main()

"""Thirty nights on the rig, and again with all new keys under one host. Takes the options of `bench.rig`."""

import re
import subprocess
import sys

SERIES: dict[str, list[str]] = {"new keys everywhere": [], "new keys under one host": ["--one-host"]}


def main() -> None:
    rig = [sys.executable, "-m", "bench.rig", "--nights", "first,rewritten:29", "--reads", *sys.argv[1:]]
    for name, options in SERIES.items():
        print(f"\n{name}", flush=True)
        done = subprocess.run([*rig, *options], stdout=subprocess.PIPE, text=True, check=False)
        # The table of medians has a line for each night, so what comes before it is left out.
        table = re.search(r"^.*: medians of", done.stdout, re.MULTILINE)
        print(done.stdout[table.start() if table else 0 :], end="", flush=True)
        if done.returncode != 0:
            sys.exit(done.returncode)


main()

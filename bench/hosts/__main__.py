import argparse
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ..rig.shell import BUILD, BenchError
from . import steps
from .summary import summary


def _path(text: str) -> Path:
    return Path(text).resolve()


OPTIONS: dict[str, dict[str, Any]] = {
    "binary": {"type": _path, "default": BUILD / "prefixsort"},
    "hosts": {"type": _path, "help": "a file with one host a line"},
    "racks": {"type": int, "default": 1, "help": "the hosts are dealt to so many"},
    "memory": {"default": "2G"},
    "cluster": {"type": _path, "help": "the folder that `init` writes"},
    "work": {"type": _path, "help": "for the node's data, at the same path on all hosts; `stop` deletes it"},
    "input-root": {"type": _path, "help": "holds the folders of input"},
    "input": {"type": _path, "help": "a folder of this host's input"},
    "inputs": {"type": _path, "nargs": "+"},
    "out": {"type": _path, "help": "for this host's results"},
    "index": {"type": int, "help": "this host's place in the list, from 0"},
    "count": {"type": int, "help": "of all hosts"},
    "kind": {"default": "urls"},
    "size": {"default": "1G", "help": "of all hosts' input together"},
    "seed": {"default": "1"},
    "interface": {"help": "the network device that leads to the other hosts"},
    "merge": {"action": "store_true", "default": False},
    "mirror": {"default": "after-commit"},
    "log-bytes": {"type": int, "default": 20_000, "help": "how much of the end of the node's log to keep"},
    "results": {"help": "each host's --out, with {index} for its place"},
    "mbit": {"type": float, "help": "a host's link"},
}
STEPS: dict[str, tuple[Callable[[argparse.Namespace], None], str]] = {
    "init": (steps.init, "binary hosts racks memory cluster work input-root"),
    "input": (steps.write_input, "binary input index count kind size seed"),
    "serve": (steps.serve, "binary cluster work input-root out index interface"),
    "job": (steps.job, "binary work input out merge mirror"),
    "read": (steps.read_back, "binary work inputs out index count"),
    "stop": (steps.stop, "work out log-bytes"),
    "summary": (summary, "results count mbit"),
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.hosts", description="Times jobs on real hosts.")
    commands = parser.add_subparsers(required=True)
    for name, (step, options) in STEPS.items():
        command = commands.add_parser(name, help=step.__doc__, description=step.__doc__)
        command.set_defaults(step=step)
        for option in options.split():
            command.add_argument(f"--{option}", required="default" not in OPTIONS[option], **OPTIONS[option])
    chosen = parser.parse_args()
    try:
        chosen.step(chosen)
    except (BenchError, OSError, subprocess.TimeoutExpired) as error:
        sys.exit(f"bench: {error}")


main()

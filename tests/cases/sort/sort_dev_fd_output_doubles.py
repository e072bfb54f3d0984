"""Sorts a file in place, named by an open descriptor. The control names it by its path."""

import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import ROOT
from cases.rig.inputs import sorted_text, url_text


def show(control):
    folder = Path(ROOT)
    path = folder / "keys"
    path.write_bytes(text := url_text("a", 1000))
    with open(path, "r+b") as file:
        name = str(path) if control else f"/dev/fd/{file.fileno()}"
        done = subprocess.run(
            [BINARY, "sort", "-o", name, name], pass_fds=[file.fileno()], capture_output=True
        )
    now = path.read_bytes()
    lines = now.count(b"\n")
    return now != (
        sorted_text(text) if done.returncode == 0 else text
    ), f"exit {done.returncode}, and the file of 1000 lines has {lines}"

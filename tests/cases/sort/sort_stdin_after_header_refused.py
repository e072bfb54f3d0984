"""`{ read header; sort; } < FILE`, for a file of over 4 MiB with no last LF. The control has that LF."""

import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import ROOT
from cases.rig.inputs import sorted_text, url_text


def show(control):
    folder = Path(ROOT)
    text = url_text("a", 120_000)
    (folder / "in").write_bytes(b"header\n" + (text if control else text[:-1]))
    done = subprocess.run(
        ["sh", "-c", '{ read header; "$0" sort; } < "$1"', BINARY, folder / "in"], capture_output=True
    )
    seen = f"exit {done.returncode}, {len(done.stdout)} of {len(text)} bytes; {done.stderr.decode().strip()}"
    return not (done.returncode == 0 and done.stdout == sorted_text(text)), seen

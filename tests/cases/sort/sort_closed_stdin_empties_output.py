"""`sort -o FILE` whose standard input is closed. The control's is open, but for writing only."""

import subprocess
from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import ROOT
from cases.rig.inputs import sorted_text, url_text


def show(control):
    folder = Path(ROOT)
    index = folder / "index.cdx"
    index.write_bytes(before := sorted_text(url_text("a", 1000)))
    redirect = "0>/dev/null" if control else "<&-"
    done = subprocess.run(
        ["sh", "-c", f'exec "$0" sort -o "$1" {redirect}', BINARY, index], capture_output=True
    )
    now = index.read_bytes()
    seen = f"exit {done.returncode}, and the old file of {len(before)} bytes now has {len(now)}"
    return not (now == before and done.returncode != 0), seen

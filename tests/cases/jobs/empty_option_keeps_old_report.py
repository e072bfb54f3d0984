"""A nightly `submit --shared "$INPUT" --report FILE` runs with the variable unset. The manual says that FILE
is emptied first, so it must not still say that a job committed. In the control, the command has another wrong
usage, a --max-shrink that is no number."""

import os
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster


def show(control):
    os.mkdir("in")
    c = LocalCluster(3, inputs=[ROOT + "/in"])
    (keys := Path(ROOT, "in/keys")).write_text("a\n")
    words = ("submit", "t", "--report", "tonight.json", "--shared")
    c.must(*words, keys)
    status, _, said = c.attempt(*words, *([keys, "--max-shrink", "x"] if control else [""]))
    assert status == 2, said
    is_stale = '"committed"' in Path("tonight.json").read_text()
    return is_stale, f"submit exits 2 ({said[-80:]}); the report says committed: {is_stale}"

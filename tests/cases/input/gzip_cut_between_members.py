"""A gzip file of ten members is cut after the sixth. In the control, it is cut one byte later, inside the
seventh."""

import gzip
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    cluster = LocalCluster(4, memory="256M", inputs=[folder])
    text = url_text("a", 10_000)
    step = len(text) // 10 + 1  # as with a packer that works in blocks, members end inside lines
    members = [gzip.compress(text[at : at + step]) for at in range(0, len(text), step)]
    (folder / "keys.gz").write_bytes(b"".join(members)[: sum(map(len, members[:6])) + control])
    status, _, said = cluster.attempt("submit", "t", "--shared", folder / "keys.gz")
    if status != 0:
        return False, f"refused: {said.splitlines()[-1]}"
    got = cluster.must("cat", "t").split()
    return True, f"exit 0 with {len(got)} of 10000 keys; never in the input: {set(got) - set(text.split())}"

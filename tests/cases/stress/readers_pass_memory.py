"""300 readers `cat` a table of 60 MB at once from three nodes with --memory 64M. In the control, the same
reads, ten at a time."""

from cases.rig.basics import ROOT, say
from cases.rig.inputs import generate
from cases.rig.local import LocalCluster

READERS = 300


def show(control):
    c = LocalCluster(3, memory="64M", threads=2, inputs=[ROOT], timeout=280)
    c.must(
        "submit", "t", "--shared", generate("keys", "binary", "--bytes", "60M"), "--mirror", "before-commit"
    )
    say("after the job:", c.peaks())
    together = 10 if control else READERS
    failed = [error for _ in range(READERS // together) for error in c.at_once([("cat", "t")] * together)[0]]
    after = c.peaks()
    return max(
        after.values()
    ) > 64, f"peak resident MiB with --memory 64M: {after}; {len(failed)} reads failed"

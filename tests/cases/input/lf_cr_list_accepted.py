"""A removal list has LF CR line ends. In the control, it has LF ones.

The job fails if a key would stay only because of a CR."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"kept\nsecret\nspam\n")
    Path(ROOT, "list").write_bytes(b"spam\nsecret\n".replace(b"\n", b"\n" if control else b"\n\r"))
    status, _, said = c.attempt("merge", "t", "--remove", f"{ROOT}/list", stdin=b"new\n")
    assert status == 0 or (not control and "CR line ends" in said), said
    return status == 0 and b"secret" in c.keys("t"), f"exit {status}: {said[-150:]}"

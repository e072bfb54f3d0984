"""A merge has two removal lists. One has LF line ends. The other has two keys with a CR between them and none
at its end, and only its second key is in the table. In the control, that list is the only one.

The job fails if a key would stay only because of a CR."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=url_text("a", 1000) + b"org,example)/secret\norg,example)/spam\n")
    Path(ROOT, "cr").write_bytes(b"org,example)/gone-already\rorg,example)/secret")
    Path(ROOT, "lf").write_bytes(b"org,example)/spam\n")
    lists = ["--remove", f"{ROOT}/cr"] + ([] if control else ["--remove", f"{ROOT}/lf"])
    status, _, said = c.attempt("merge", "t", *lists, stdin=b"new\n")
    stays = b"org,example)/secret" in c.keys("t")
    return status == 0 and stays, f"exit {status}; the listed key stays: {stays}; {said[-150:]}"

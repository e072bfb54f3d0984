"""A --remove list with CR line ends, whose first key has gone from the table. In the control it has not."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    cluster = LocalCluster(4, memory="256M")
    cluster.must("submit", "t", stdin=(text := url_text("a", 1000)))
    listed = text.split(b"\n")[:100]
    (folder / "list").write_bytes(b"\r".join(listed if control else [b"org,example)/gone", *listed]) + b"\r")
    status, _, said = cluster.attempt("merge", "t", "/dev/null", "--remove", folder / "list")
    print(said)
    if status != 0:
        return False, "the list was refused"
    stay = len(set(listed) & set(cluster.must("cat", "t").split(b"\n")))
    return bool(stay), f"exit 0, and {stay} of the 100 listed keys stay"

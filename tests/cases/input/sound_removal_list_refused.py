"""A standing removal list with LF line ends has one key with a stray CR inside. The control's has none."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    odd = b"org,example)/a b" if control else b"org,example)/a\rb"
    cluster = LocalCluster(4, memory="256M")
    (folder / "list").write_bytes(b"org,example)/spam\n" + odd + b"\n")
    cluster.must("submit", "t", stdin=url_text("0", 100) + odd + b"\n")
    for night in (1, 2):
        status, _, said = cluster.attempt(
            "merge", "t", "--remove", folder / "list", stdin=url_text(str(night), 10) + b"org,example)/spam\n"
        )
        if status != 0:
            return True, f"night {night}: no key would stay because of a CR, yet: {said[-230:]}"
    return False, f"{len(cluster.must('cat', 't').splitlines())} keys"

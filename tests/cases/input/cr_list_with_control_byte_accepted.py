"""A removal list with CR line ends, of which one key has an ESC. In the control none has."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    listed = url_text("gone", 100).splitlines()
    listed[50] += b"" if control else b"\x1b"
    cluster = LocalCluster(4, memory="256M")
    (folder / "list").write_bytes(b"not in the table\r" + b"\r".join(listed) + b"\r")
    status, _, said = cluster.attempt(
        "submit", "t", "--remove", folder / "list", stdin=url_text("0", 100) + b"\n".join(listed)
    )
    if status != 0:
        return False, "refused: " + said[-200:]
    left = cluster.must("cat", "t").count(b"/gone/")
    return bool(left), f"committed, and {left} of the 100 listed keys stay: {said[-200:]}"

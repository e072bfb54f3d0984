"""Every node's mount of one input folder hangs. A job on it must fail at its patience and name the cause, and
a job on another folder must still commit. In the control the mount works."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    inputs, behind = Path(ROOT) / "in", Path(ROOT) / "behind"
    for folder in (inputs / "sound", behind):
        folder.mkdir(parents=True)
        (folder / "keys").write_bytes(url_text("a", 20_000))
    mount = Mount(behind, inputs / "remote")
    cluster = LocalCluster(3, memory="256M", inputs=[inputs])
    if not control:
        mount.hang()
    status, _, said = cluster.attempt(
        "submit", "t", "--shared", f"{mount.place}/*", "--patience", "30s", timeout=120
    )
    other, _, trouble = cluster.attempt("submit", "u", "--shared", f"{inputs}/sound/*", timeout=30)
    mount.resume()
    is_right = status == 0 if control else status == 1 and "hangs on n" in said
    return not is_right or other != 0, f"exit {status}: {said[-200:]}; the other: {other} {trouble[-100:]}"

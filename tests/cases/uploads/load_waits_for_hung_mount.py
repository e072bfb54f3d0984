"""One node's mount of its input hangs. `load --local` must end at its patience, and name the node. In the
control the mount works."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    inputs, behind = Path(ROOT) / "in", Path(ROOT) / "behind"
    for number, folder in enumerate((inputs / "n0", inputs / "n1", behind)):
        folder.mkdir(parents=True)
        (folder / "keys").write_bytes(url_text(str(number), 20_000))
    mount = Mount(behind, inputs / "n2")
    cluster = LocalCluster(3, memory="256M", inputs=[inputs])
    if not control:
        mount.hang()
    status, _, said = cluster.attempt(
        "load", "d", "--local", f"{inputs}/{{node}}/*", "--patience", "10s", timeout=80
    )
    mount.resume()
    is_right = status == 0 if control else status == 1 and "n2" in said and "hangs" in said
    return not is_right, f"exit {status}: {said[-250:]}"

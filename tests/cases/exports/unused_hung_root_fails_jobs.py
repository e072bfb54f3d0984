"""The nodes have two input roots. The server of one, which no job uses, is lost, so its mount hangs. A job on
shared files under the other must commit. In the control, the mount hangs too, but is no input root."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control, linked=False):
    inputs, behind = Path(ROOT) / "in", Path(ROOT) / "behind"
    inputs.mkdir()
    if linked:
        (inputs := Path(ROOT) / "link").symlink_to("in")
    (behind / "crawls").mkdir(parents=True)
    (inputs / "keys").write_bytes(url_text("a", 20_000))
    mount = Mount(behind, ROOT + "/old-server")
    roots = [inputs] if control else [inputs, mount.place / "crawls"]
    c = LocalCluster(3, inputs=roots[::-1] if linked else roots)
    mount.hang()
    status, _, said = c.attempt("submit", "t", "--shared", inputs / "keys", "--patience", "10s", timeout=80)
    mount.resume()
    return status != 0, f"exit {status}: {said.splitlines()[-1]}"

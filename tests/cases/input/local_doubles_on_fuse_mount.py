"""Each node has a FUSE mount of its own of one store, at one path, as hosts do. In the control, they are
bind mounts."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    store, data = Path(ROOT, "store"), Path(ROOT, "data")
    data.mkdir()
    write(store / "keys", [url_text("a", 1000)])
    c = LocalCluster(4, memory="256M", inputs=[data])
    for node in range(4):
        view = store if control else Mount(store, f"{ROOT}/view{node}").place
        c.restart_gently(f"n{node}", [(view, data)])
    status, _, said = c.attempt("submit", "t", "--local", data / "*")
    if status != 0:
        return False, "refused: " + said[-200:]
    count = len(c.keys("t"))
    return count != 1000, f"committed {count} keys from one file of 1000"

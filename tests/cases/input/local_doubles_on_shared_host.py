"""Three hosts, each with its own /data/cdx. The first runs two nodes. In the control each runs one."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    data = folder / "cdx"
    data.mkdir()
    cluster = LocalCluster(3 if control else 4, memory="256M", inputs=[data], options=["--machines", 3])
    for node in cluster.status()["nodes"]:
        disk = folder / ("disk-of-" + node["machine"])
        if not disk.exists():
            disk.mkdir()
            (disk / "a.cdx").write_bytes(url_text(node["machine"], 1000))
        cluster.restart_gently(node["name"], [(disk, data)])
    status, _, said = cluster.attempt("submit", "t", "--local", f"{data}/*.cdx")
    if status != 0:
        assert not control, "refused: " + said.splitlines()[-1]
        return False, "refused: " + said.splitlines()[-1]
    count = cluster.must("cat", "t").count(b"\n")
    return count != 3000, f"three files of 1000 keys were committed as {count} keys"

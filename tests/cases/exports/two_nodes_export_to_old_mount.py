"""n0 and n1 of five still mount an old file server at the shared folder's path. Nothing proves which is
meant, so a first export must be whole in the folder of the other three, or fail clearly. Once the operator
has named that folder, all exports must be whole there. In the control, only n0 does."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.exports import asks_for_root, exported_text
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    shared, old = Path(ROOT) / "shared", Path(ROOT) / "old"
    shared.mkdir()
    old.mkdir()
    cluster = LocalCluster(5, memory="256M", outputs=[shared])
    for name in ["n0"] if control else ["n0", "n1"]:
        cluster.restart_gently(name, [(old, shared)])
    cluster.must("submit", "t", stdin=(text := url_text("a", 1000)))
    status, _, said = cluster.attempt("export", "t", shared / "first", "--shared")
    if exported_text(shared / "first") != sorted_text(text) and not asks_for_root(status, said):
        return True, f"the first export is not there, and exits {status}: {said}"
    cluster.must("output-root", "set", shared, "--node", "n2")
    astray = failed = 0
    for number in range(6):
        status, _, said = cluster.attempt("export", "t", target := shared / f"e{number}", "--shared")
        print(status, said)
        failed += status != 0
        astray += status == 0 and b"".join(p.read_bytes() for p in target.glob("part-*")) != sorted_text(text)
    return bool(astray or failed), f"of 6 exports, {astray} exit 0 but are elsewhere, and {failed} failed"

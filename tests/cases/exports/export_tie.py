"""Two of four machines have an old mount at the export's path; no other fault. Control: one."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.exports import exported_text
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    shared, old = Path(ROOT) / "shared", Path(ROOT) / "old"
    shared.mkdir()
    old.mkdir()
    c = LocalCluster(4, memory="256M", outputs=[shared])
    for name in ["n0"] if control else ["n0", "n1"]:
        c.restart_gently(name, [(old, shared)])
    c.must("submit", "t", stdin=(text := url_text("a", 1000)))
    astray = 0
    for n in range(6):
        status, _, said = c.attempt("export", "t", target := shared / f"e{n}", "--shared")
        astray += status == 0 and exported_text(target) != sorted_text(text)
    return bool(astray), f"{astray} of 6 exit 0 but are on the old mount; said {said[-200:]}"

"""n0 has not mounted the shared folder, so it sees the empty mount point. In the control it has."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    shared, bare = folder / "shared", folder / "mount-point-of-n0"
    shared.mkdir()
    bare.mkdir()
    cluster = LocalCluster(4, memory="256M", outputs=[shared / "out"])
    cluster.restart_gently("n0", [(shared if control else bare, shared)])
    (shared / "out").mkdir()
    astray = failed = 0
    for number in range(16):
        cluster.must("submit", f"t{number}", stdin=(text := url_text(str(number), 1000)))
        target = shared / "out" / f"e{number}"
        status, _, said = cluster.attempt("export", f"t{number}", target, "--shared", "--parts", 1)
        print(status, said)
        failed += status != 0
        astray += status == 0 and b"".join(p.read_bytes() for p in target.glob("part-*")) != sorted_text(text)
    return bool(
        astray
    ), f"of 16 exports, {astray} said 'exported' with nothing in the shared folder, and {failed} failed"

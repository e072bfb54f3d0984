"""Two machines of seven, n0 and n1, have restarted without the mount, and see an old file that lies under the
mount point. The leader and four more see the shared folder. Nothing proves which is right, so the job must
commit that folder, or fail and name a stale machine and a file. In the control, the two are n5 and n6."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    shared, bare = Path(ROOT, "data", "shared"), Path(ROOT, "bare")
    write(bare / "old", [url_text("old", 100)])
    for number in range(4):
        write(shared / f"f{number}", [url_text(str(number), 5000)])
    c = LocalCluster(7, inputs=[shared.parent])
    stale = ("n5", "n6") if control else ("n0", "n1")

    def restart(name):
        c.restart_gently(name, [(bare, shared)] if name in stale else [])

    for name in stale:
        restart(name)
    while (leader := c.leader()) in stale:
        restart(leader)
    status, _, said = c.attempt("submit", "t", "--shared", shared / "*", "--patience", "40s")
    if status != 0:
        is_clear = status == 1 and f"differ on {shared}/" in said and any(name in said for name in stale)
        return not is_clear, f"exit {status}: {said[-500:]}"
    count = len(c.keys("t"))
    return count != 20_000, f"committed {count} keys"

"""The FUSE server behind one follower's mount of the shared folder dies. In the control it lives."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    shared = folder / "data" / "shared"
    (shared / "in").mkdir(parents=True)
    for number in range(4):
        (shared / "in" / f"f{number}").write_bytes(url_text(str(number), 20_000))
    mount = Mount(shared, folder / "view")
    cluster = LocalCluster(4, memory="256M", inputs=[shared.parent])
    victim = next(name for name in ("n2", "n3") if name != cluster.leader())
    cluster.restart_gently(victim, [(mount.place, shared)])
    if not control:
        mount.close()
    errors = []
    for number in range(3):
        status, _, said = cluster.attempt(
            "submit", f"t{number}", "--shared", f"{shared}/in/*", "--patience", "30s", timeout=80
        )
        if status != 0 or cluster.must("cat", f"t{number}").count(b"\n") != 80_000:
            errors.append(said.splitlines()[-1])
    if errors:
        return True, f"{len(errors)} of 3 jobs failed for one machine's fault: {errors[-1]}"
    return False, "3 of 3 jobs committed"

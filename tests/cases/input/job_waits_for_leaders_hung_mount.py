"""The leader's mount of the shared input hangs. In the control, the same befalls a node that does not
lead."""

import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    shared = folder / "shared"
    shared.mkdir()
    for number in range(4):
        (shared / f"f{number}").write_bytes(url_text(str(number), 20_000))
    mount = Mount(shared, folder / "view")
    cluster = LocalCluster(4, memory="256M", inputs=[shared])
    victim = next(name for name in ("n0", "n1") if name != cluster.leader())
    cluster.restart_gently(victim, [(mount.place, shared)])
    if not control:
        cluster.make_leader(victim)
    if (cluster.leader() == victim) == control:
        raise RuntimeError("the wrong node leads")
    mount.hang()
    began = time.time()
    status, _, said = cluster.attempt(
        "submit", "t", "--shared", f"{shared}/*", "--patience", "20s", timeout=180
    )
    if status is None:
        return True, "no verdict after 180 s, with --patience 20s: " + cluster.must(
            "job", "list"
        ).decode().splitlines()[-1]
    if status != 0 or cluster.must("cat", "t").count(b"\n") != 80_000:
        return True, f"exit {status}: {said}"
    return False, f"committed in {time.time() - began:.1f} s"

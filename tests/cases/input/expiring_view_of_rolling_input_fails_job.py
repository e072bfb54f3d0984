"""As `expiring-mount-confirms-stale-listing`, with a rolling window: the leader's stale view lacks `day2` and
still has `day0`, which was deleted. With one machine at fault the job must commit. In the control, the view
stays stale."""

import os
import time
from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount, mount_ext4, mount_snapshot
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    shared, stale = Path(ROOT, "data", "shared"), Path(ROOT, "stale")
    mount_ext4(shared, 16, "-I 256")
    write(shared / "day0" / "keys", [url_text("0", 1000)])
    write(shared / "day1" / "keys", [url_text("1", 1000)])
    mount_snapshot(shared, stale)
    shell(f"rm -r {shared}/day0")
    write(shared / "day2" / "keys", [url_text("2", 1000)])
    slow = Mount(shared, f"{ROOT}/view")
    c = LocalCluster(3, inputs=[shared.parent])

    def restart(name):
        c.restart_gently(name, {"n0": [(stale, shared)], "n1": [], "n2": [(slow.place, shared)]}[name])

    restart("n0")
    restart("n2")
    c.make_leader("n0", restart)
    slow.hang()
    job = c.detach("submit", "t", "--shared", shared / "*" / "*", "--patience", "20s")
    time.sleep(1)
    os.rename(write(shared / ".draft", [url_text("new", 10)]), shared / "day2" / "new")
    time.sleep(1)
    if not control:
        shell(f"nsenter -t {c.pid('n0')} -m umount -l {shared}")
    slow.resume()
    status, _ = c.follow(job, 40)
    if status.get("state") != "committed":
        return True, f"{status.get('state')}: {str(status.get('error'))[:200]}"
    count = len(c.keys("t"))
    return count not in (2000, 2010), f"committed {count} keys, where the folder had 2000 before the job"

"""As `expiring-cache-confirms-stale-listing`, on files. The leader's view of the shared folder lacks `day2`,
and becomes fresh two seconds into the job, while another machine is still listing and a file arrives in
`day2`. The job must fail or commit `day2`. In the control, the view stays stale."""

import os
import time
from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    shared, stale = Path(ROOT, "data", "shared"), Path(ROOT, "stale")
    write(shared / "day1" / "keys", [url_text("1", 1000)])
    shell(f"cp -a {shared} {stale}")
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
        return control, f"{status.get('state')}: {str(status.get('error'))[:200]}"
    count = len(c.keys("t"))
    return count < 2000, f"committed {count} keys, where the folder had 2000 before the job"

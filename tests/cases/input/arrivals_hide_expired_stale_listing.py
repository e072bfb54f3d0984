"""As `expiring-mount-confirms-stale-listing`, but files keep being renamed into `day1`, which the leader sees
as it is. Its view of the folder above lacks `day2`, and becomes fresh two seconds into the job. The job must
fail or commit `day2`. In the control, the view stays stale."""

import itertools
import os
import threading
import time
from pathlib import Path

from cases.rig.basics import ROOT, shell
from cases.rig.disks import Mount
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    shared, stale, busy = Path(ROOT, "data", "shared"), Path(ROOT, "stale"), Path(ROOT, "data", "busy")
    for number in range(10_000):
        write(busy / str(number), [b"old\n"])
    write(shared / "day0" / "keys", [b"day0\n"])
    (shared / "day1").symlink_to(busy)
    shell(f"cp -a {shared} {stale}")
    write(shared / "day2" / "keys", [b"day2\n"])
    slow = Mount(shared, f"{ROOT}/view")
    c = LocalCluster(3, inputs=[shared.parent])

    def restart(name):
        c.restart_gently(name, {"n0": [(stale, shared)], "n1": [], "n2": [(slow.place, shared)]}[name])

    restart("n0")
    restart("n2")
    c.make_leader("n0", restart)
    done = threading.Event()

    def deliver():
        for number in itertools.takewhile(lambda _: not done.wait(0.001), itertools.count()):
            os.rename(write(Path(ROOT, "draft"), [b"new\n"]), busy / f"new{number}")

    slow.hang()
    threading.Thread(target=deliver, daemon=True).start()
    job = c.detach("submit", "t", "--shared", shared / "*" / "*")
    time.sleep(1.5)
    done.set()
    os.rename(write(shared / ".draft", [b"new\n"]), shared / "day2" / "new")
    time.sleep(0.5)
    if not control:
        shell(f"nsenter -t {c.pid('n0')} -m umount -l {shared}")
    slow.resume()
    status, _ = c.follow(job, 40)
    if status.get("state") != "committed":
        return control, f"{status.get('state')}: {str(status.get('error'))[:200]}"
    has_it = b"day2" in c.keys("t")
    return not has_it, f"committed, with day2's old key: {has_it}; {c.log_lines('n0', 'stale_view')}"

"""The file server is out. The leader's machine has restarted without the mount, and sees an old file that
lies under the mount point. The other machines' mounts hang, and return after 40 s. In the control, they do
not hang.

A machine that sees other files than the rest must not decide the input alone: the job must wait or fail, and
not commit without the keys of the shared folder."""

import os
import signal
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control, one_hangs=False, one_pauses=False):
    shared, store = Path(ROOT, "data", "shared"), Path(ROOT, "store")
    write(shared / "old", [url_text("old", 100)])
    for number in range(4):
        write(store / f"f{number}", [url_text(str(number), 5000)])
    mount = Mount(store, f"{ROOT}/view")
    c = LocalCluster(3, inputs=[shared.parent])

    def restart(name):
        c.restart_gently(name, [(store if one_hangs and name == "n1" else mount.place, shared)])

    restart("n1")
    restart("n2")
    c.make_leader("n0", restart)
    paused = c.pid("n2")
    if one_pauses and not control:
        os.kill(paused, signal.SIGSTOP)
    elif not control:
        mount.hang()
    job = c.detach("submit", "t", "--shared", shared / "*")
    c.follow(job, 40)
    mount.resume()
    os.kill(paused, signal.SIGCONT)
    status, _ = c.follow(job, 20)
    if status.get("state") != "committed":
        return False, f"not committed: {str(status.get('error'))[:80]}"
    count = len(c.keys("t"))
    return count != 20_000, f"committed {count} keys, where the shared folder has 20000"

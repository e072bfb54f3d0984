"""The file server is out. Two machines of five, with the leader, have restarted without the mount, and see an
old file that lies under the mount point. The others' mounts hang, and return after 40 s. In the control, they
do not hang.

A minority that sees other files must not decide the input: the job must wait or fail."""

from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import url_text, write
from cases.rig.local import LocalCluster


def show(control):
    shared, store = Path(ROOT, "data", "shared"), Path(ROOT, "store")
    write(shared / "old", [url_text("old", 100)])
    for number in range(4):
        write(store / f"f{number}", [url_text(str(number), 5000)])
    mount = Mount(store, f"{ROOT}/view")
    c = LocalCluster(5, inputs=[shared.parent])

    def restart(name):
        c.restart_gently(name, [] if name in ("n0", "n1") else [(mount.place, shared)])

    for name in ("n2", "n3", "n4"):
        restart(name)
    c.make_leader("n0", restart)
    if not control:
        mount.hang()
    job = c.detach("submit", "t", "--shared", shared / "*")
    c.follow(job, 40)
    mount.resume()
    status, _ = c.follow(job, 30)
    if status.get("state") != "committed":
        said = status.get("error") or status.get("waiting_for")
        return f"differ on {shared}/" not in str(said), f"{status.get('state')}: {said}"
    count = len(c.keys("t"))
    return count != 20_000, f"committed {count} keys, where the shared folder has 20000"

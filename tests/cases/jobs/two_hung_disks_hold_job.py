"""The data disks of two followers of six hang, and then a small job on shared input starts, with
--patience 30s. It should commit on the other four, or fail. In the control, only one disk hangs. `urls`:
the keys are URLs."""

from sorted_keys import as_lines

from cases.rig.inputs import random_keys, url_keys
from cases.rig.machines import MachineCluster


def show(control, urls=False):
    c = MachineCluster(6, own_disks=True)
    if urls:
        keys = url_keys("12M", 1)
        path, wanted = c.write("keys", keys), as_lines(sorted(keys))
    else:
        path, wanted = random_keys("12M")
    leader = c.leader_number()
    for i in [i for i in (5, 4, 3) if i != leader][: 1 if control else 2]:
        c.freeze(i)
    job = c.detach("submit", "t", "--shared", path, "--patience", "30s")
    status, took = c.follow(job, 150)
    c.thaw()
    if status.get("state") in ("committed", "failed"):
        if status["state"] == "committed":
            c.require_table("t", wanted)
        return False, f"{status['state']} after {took:.0f} s {status.get('error', '')}"
    later, more = c.follow(job, 60)
    return True, (
        f"no verdict after {took:.0f} s with --patience 30s ({status.get('phase')}, waiting for: "
        f"{status.get('waiting_for')!r}); {later.get('state')} {more:.0f} s after the disks came back"
    )

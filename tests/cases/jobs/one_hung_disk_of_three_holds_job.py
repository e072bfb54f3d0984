"""The data disk of one follower of three hangs, and then a job on shared URLs starts, with --patience 30s.
It should commit on the other two. In the control, the cluster has four machines."""

from sorted_keys import as_lines

from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4 if control else 3, own_disks=True)
    keys = url_keys("12M", 1)
    path = c.write("keys", keys)
    leader = c.leader_number()
    c.freeze(c.size - 1 if leader != c.size - 1 else 0)
    job = c.detach("submit", "t", "--shared", path, "--patience", "30s")
    status, took = c.follow(job, 120)
    nodes = [node["state"] for node in c.status().get("nodes", [])]
    c.thaw()
    if status.get("state") == "committed":
        c.require_table("t", as_lines(sorted(keys)))
        return False, f"committed after {took:.0f} s"
    later, more = c.follow(job, 60)
    return True, (
        f"{status.get('state')} after {took:.0f} s with --patience 30s ({status.get('phase')}, "
        f"waiting for: {status.get('waiting_for')!r}, nodes {nodes}); "
        f"{later.get('state')} {more:.0f} s after the disk came back"
    )

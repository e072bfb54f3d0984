"""A follower's disk hangs before an appended `submit --shared` night, which must commit."""

from sorted_keys import as_lines

from cases.rig.basics import ROOT
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4, own_disks=True)
    old, new = url_keys("4M", 1), url_keys("100K", 2)
    c.write("old", old)
    c.must("submit", "t", "--shared", ROOT + "/in/*", "--mirror", "before-commit")
    c.write("new", new)
    leader = c.leader_number()
    if not control:
        c.freeze((leader + 1) % 4)
    job = c.detach("submit", "t", "--shared", ROOT + "/in/*", "--patience", "30s")
    status, seconds = c.follow(job, 240)
    if status["state"] == "committed":
        return c.must("cat", "t") != as_lines(sorted(old + new)), f"the job committed after {seconds:.0f} s"
    c.thaw()
    after = c.follow(job, 20)
    return True, (
        f"after {seconds:.0f} s with --patience 30s the job is {status['state']}, {status['phase']} "
        f"{status['done']} of {status['total']}, waiting for '{status['waiting_for']}'; "
        f"{after[1]:.0f} s after its disk came back the job was {after[0]['state']}"
    )

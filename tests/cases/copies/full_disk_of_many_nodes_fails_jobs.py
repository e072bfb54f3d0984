"""Three machines have eight nodes each, and the one disk of one machine is full. The other two have room, so
jobs on shared input must succeed. In the control that disk has room too."""

from cases.rig.basics import ROOT, shell
from cases.rig.disks import fill_up, mount_ext4
from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(24, memory="64M", inputs=[ROOT], options=["--machines", 3])
    nodes = c.config()["nodes"]
    machine = "m2" if nodes[c.leader_number()]["machine"] == "m1" else "m1"
    names = [node["name"] for node in nodes if node["machine"] == machine]
    c.kill(*names)
    mount_ext4("disk")
    for name in names:
        shell(f"cp -a cluster/{name} disk/{name} && mount --bind disk/{name} cluster/{name}")
    c.start_all()
    keys = url_file(ROOT + "/keys", "20M")
    if not control:
        fill_up("disk")

    for number in range(1, 31):  # which nodes are tried is up to chance
        status, _, said = c.attempt("submit", f"t{number}", "--shared", keys, "--mirror", "before-commit")
        if status != 0:
            return True, f"job {number} exits {status}: {said[-220:]}"
    return False, "all jobs committed"

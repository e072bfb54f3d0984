"""A local cluster is stopped, its disk fills up, and the operator starts it to remove a table. In the
control, the disk fills up after the start.

On full disks "`rm` still works, because keepers and etcd members reserve a little space"."""

from cases.rig.disks import fill_up, mount_ext4
from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster


def show(control):
    mount_ext4("cluster", 600, "-m 0 -b 4096")
    c = LocalCluster(3)
    c.must("submit", "index", url_file("keys", "5M"), "--mirror", "before-commit")
    c.must("cluster", "down")
    if not control:
        fill_up("cluster")
    up, _, said = c.attempt("cluster", "up", "--dir", c.folder)
    fill_up("cluster")
    removed = c.attempt("rm", "index")[0]
    return removed != 0, f"up exits {up} and rm {removed}: {said[-200:]}"

"""As `full-disk-stops-cluster-up`, but the stopped cluster has no spare pid files, since release 0.6.0 left
none. In the control it has them.

On full disks "`rm` still works, because keepers and etcd members reserve a little space"."""

from cases.rig.basics import shell
from cases.rig.disks import fill_up, mount_ext4
from cases.rig.local import LocalCluster


def show(control):
    mount_ext4("cluster", 600, "-m 0 -b 4096")
    c = LocalCluster(3)
    c.must("submit", "index", "--mirror", "before-commit", stdin=b"key\n")
    c.must("cluster", "down")
    if not control:
        shell("rm cluster/run/*.old")
    fill_up("cluster")
    status, _, said = c.attempt("cluster", "up", "--dir", c.folder)
    assert status == 0 or ".old: No space left on device" in said, said
    return status != 0, f"up exits {status}: {said[-200:]}"

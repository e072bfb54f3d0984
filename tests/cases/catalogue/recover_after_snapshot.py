"""As `recover-after-restore`, but n0 returns to a snapshot of its data disk, which leaves no trace there.
`whole`: so does its copy of the cluster's folder."""

from cases.rig.basics import shell
from cases.rig.disks import Disk
from cases.rig.hosts import HostCluster


def show(control, whole=False):
    c = HostCluster(3, start=False)
    disk = Disk(c, 0, 400)
    c.start(*range(3))
    c.ready()
    c.must("submit", "t", "-", "--mirror", "before-commit", stdin=b"old\n")
    c.stop(0)
    disk.snapshot()
    shell(f"cp -a {c.etc(0)} etc.snapshot")
    c.start(0)
    c.ready()
    c.stop(2, kill=True)
    c.must("takedown", "add", "t", "--prefix", "old")
    c.stop(0, 1, kill=True)
    if not control:
        disk.restore()
    if whole and not control:
        shell(f"rm -r {c.etc(0)} && mv etc.snapshot {c.etc(0)}")
    c.start(0, 2)
    c.must("cluster", "add", c.host(3))  # if etcd has no quorum, recover needs a free machine
    c.install(3)
    c.start(3)
    options = ["--accept-loss"] if control else []
    for _ in range(3):
        refused, _, reason = c.attempt("cluster", "recover", "--without", "n1", *options, show=True)
        if refused == 0:
            break
    status, out, said = c.attempt("cat", "t")
    is_clear = status == 0 if refused == 0 else not control and "--accept-loss" in reason
    return out != b"" or not is_clear, (
        f"recover exits {refused}; after a takedown of its only key, cat exits {status} with {out!r}: {said}"
    )

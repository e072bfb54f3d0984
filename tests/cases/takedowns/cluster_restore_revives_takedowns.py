"""A key is taken down after a backup of the whole cluster, which is then restored by the manual's first two
steps. In the control it is taken down before the backup."""

from cases.rig.basics import shell
from cases.rig.hosts import HostCluster


def show(control, whole_machines=False):
    c = HostCluster(3)
    folders = " ".join([c.data, *map(c.etc, range(3))]) if whole_machines else f"{c.data}/n?"

    def while_stopped(command):
        c.stop(0, 1, 2, kill=True)
        shell(command)
        c.start(0, 1, 2)
        c.ready()

    c.must("submit", "t", "--mirror", "before-commit", stdin=b"a\nb\n")
    if control:
        c.must("takedown", "add", "t", "--prefix", "a")
    while_stopped(f"tar -SPcf backup.tar --exclude 'etcd-m*' {folders}")
    if not control:
        c.must("takedown", "add", "t", "--prefix", "a")
    while_stopped(f"rm -rf {folders} {c.data}/etcd-* && tar -Pxf backup.tar")
    keys = c.must("cat", "t")
    return keys != b"b\n", f"cat gives {keys}"

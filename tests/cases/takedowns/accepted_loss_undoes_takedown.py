"""Of three machines, n2 misses a takedown, all of n0 returns to a snapshot, and n1 is given up with
`--accept-loss`. In the control n0 keeps its disks."""

from cases.rig.basics import shell, until
from cases.rig.disks import Disk
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3, start=False)
    disk = Disk(c, 0, 400)
    c.start(*range(3))
    c.ready()
    c.must("submit", "t", "--mirror", "before-commit", stdin=b"old\n")
    c.stop(2, 0, kill=True)
    disk.snapshot()
    shell(f"cp -a {c.etc(0)} etc.snapshot")
    c.start(0, 2)
    c.ready()
    c.stop(2, kill=True)
    c.must("takedown", "add", "t", "--prefix", "old")
    c.stop(0, 1, kill=True)
    if not control:
        disk.restore()
        shell(f"rm -r {c.etc(0)} && mv etc.snapshot {c.etc(0)}")
    c.start(0, 2)
    c.must("cluster", "add", c.host(3))  # if etcd has no quorum, recover needs a free machine
    c.install(3)
    c.start(3)
    recover = "cluster", "recover", "--without", "n1", "--accept-loss"
    until(lambda: all(c.ask(node, "/", timeout=5)[0] for node in (0, 2, 3)), "an answer from each node")
    assert any(c.attempt(*recover, show=True)[0] == 0 for _ in range(3)), "three recoveries failed"
    return (keys := c.must("cat", "t")) != b"", f"after a takedown of its only key, cat gives {keys!r}"

"""Of three machines, two are given up, and the one that is left has a snapshot of that time. Then all three
are rolled back to before it, and commit a table. After a power cut that one returns to its snapshot. In the
control it keeps its disk."""

from cases.catalogue.later_machine_snapshot_undoes_rollback import SnapshotCluster
from cases.rig.basics import until

RECOVER = "cluster", "recover", "--without", "n1,n2", "--accept-loss"


def show(control, alone=False):
    c = SnapshotCluster(3)
    c.start_all()
    c.must("submit", "index", "--mirror", "before-commit", stdin=b"a\n")
    c.copy_disks("now", "monday")
    monday = c.client("monday")
    c.start(0)
    c.must("cluster", "add", c.host(3))  # etcd needs a second member
    c.install(3)
    c.start(3)
    until(lambda: all(c.ask(node, "/", timeout=5)[0] for node in (0, 3)), "an answer from both nodes")
    c.must(*RECOVER, show=True, timeout=150)
    c.stop(3)
    c.copy_disks("now", "tuesday", [0])

    c.copy_disks("monday", "now")
    c.start(0, 1, 2)
    c.must("submit", "later", "--mirror", "before-commit", stdin=b"b\n", at=monday)
    c.copy_disks("now" if control else "tuesday", "next", [0])
    c.copy_disks("next", "now", [0])
    c.start(*((0, 1, 2) if control else (0, 3) if alone else (0, 1, 2, 3)))
    status, out, said = c.attempt("ls", at=monday if control else None, show=True)
    return status == 0 and b"later" not in out, f"`ls` exits {status}: {out!r} {said[-300:]}"

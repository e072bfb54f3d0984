"""Three hosts lose power, and one is destroyed. On one of the others, the disk with the cluster's folder is
full, though its data disk has room. `cluster recover` must bring the tables back. In the control that disk
has room too."""

import time

from cases.rig.basics import need_root, shell
from cases.rig.hosts import HostCluster


def show(control):
    need_root("a small filesystem")
    c = HostCluster(3, start=False)
    shell(f"mount -t tmpfs -o size=1m,mode=700 etc {c.etc(1)} && cp -a {c.admin}/. {c.etc(1)}")
    c.start(0, 1, 2)
    c.ready()
    c.must("submit", "t", stdin=b"b\na\n")
    if not control:
        shell(f"cat /dev/zero > {c.etc(1)}/fill || true")
    c.stop(0, 1, 2, kill=True)
    c.start(0, 1)
    time.sleep(5)

    status, _, said = c.attempt("cluster", "recover", "--without", "n2", "--accept-loss")
    return c.attempt("cat", "t")[1] != b"a\nb\n", f"recover exits {status}: {said}"

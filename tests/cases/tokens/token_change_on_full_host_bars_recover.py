"""The disk with the cluster's folder fills up on one of three hosts, though its data disk has room. A token
is created. Then all lose power, and another host is destroyed. `cluster recover` must bring the tables back.
In the control the token is created before the disk fills."""

from cases.rig.basics import need_root, shell, wait
from cases.rig.hosts import HostCluster


def show(control):
    need_root("a small filesystem")
    c = HostCluster(3, start=False)
    shell(f"mount -t tmpfs -o size=1m,mode=700 etc {c.etc(1)} && cp -a {c.admin}/. {c.etc(1)}")
    c.start(0, 1, 2)
    c.ready()
    c.must("submit", "t", stdin=b"b\na\n")
    if control:
        c.must("token", "create", "--allow", "read")
    shell(f"cat /dev/zero > {c.etc(1)}/fill || true")
    if not control:
        c.must("token", "create", "--allow", "read")
    c.stop(0, 1, 2, kill=True)
    c.start(0, 1)
    assert wait(lambda: all(c.log(machine).count("is serving") == 2 for machine in (0, 1)), 60)

    status, _, said = c.attempt("cluster", "recover", "--without", "n2", "--accept-loss")
    return status != 0 or c.must("cat", "t") != b"a\nb\n", f"recover exits {status}: {said}"

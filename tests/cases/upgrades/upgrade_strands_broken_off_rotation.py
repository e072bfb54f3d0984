"""A `cluster rotate` of 0.8.0 breaks off after the keepers have agreed on its first step, since it cannot
write its own folder. The hosts' folders are read-only. The cluster is upgraded, and the step is run again
from the same folder, and then from a host's, as the error advises. In the control nothing is upgraded.
With `offers`, the operator first fetches the announced token, as the manual says."""

import shutil

from cases.rig.basics import need, shell
from cases.rig.hosts import HostCluster
from cases.runner import OLD_RELEASE
from cluster_fixture import BINARY

ALL = range(3)


def show(control, writable=False, offers=False):
    earlier = OLD_RELEASE.with_name("0.8.0")
    need(earlier.exists(), "the program of 0.8.0, in build/releases")
    c = HostCluster(len(ALL), program=earlier, start=False)
    for folder in [] if writable else map(c.etc, ALL):
        shell(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")
    c.start(*ALL)
    c.ready()
    failing = [str(word).replace("signal=INT", "error=EIO") for word in c.interrupted(2)]
    assert "pending" in c.attempt("cluster", "rotate", program=failing, show=True)[2]
    c.stop(*ALL)
    c.program = earlier if control else BINARY
    c.start(*ALL)
    c.ready()
    if offers:
        shutil.copy(f"{c.data}/n0/agreed/secrets/token.next", f"{c.admin}/secrets/offered-tokens")
        c.must("cluster", "sync", "--authority-key", c.admin + ".ca-key.pem")
    status, _, said = c.attempt("cluster", "rotate", show=True)
    if status != 0:
        shutil.rmtree(c.admin)
        shutil.copytree(c.etc(0), c.admin)
        status, _, said = c.attempt("cluster", "rotate", show=True)
    return status != 0, f"rotate exits {status}: {said[-300:]}"

"""As `hung-cluster-folder`, but only writes to the leader's cluster folder hang, as on a dead disk whose
small files are all in the page cache. The operator creates a token. For the next 35 s, which is longer than
a node trusts its secrets, readers use the other hosts. In the control the disk hangs too, but no token is
created. In the variant a follower's disk hangs."""

import shutil
import time

from cases.rig.basics import say, shell, wait
from cases.rig.disks import mount_ext4
from cases.rig.hosts import HostCluster

ALL = range(4)


def show(control, follower=False):
    c = HostCluster(len(ALL), start=False)
    for folder in map(c.etc, ALL):
        shutil.move(folder, folder + ".before")
        mount_ext4(folder, 16)
        shell(f"cp -a {folder}.before/. {folder}")
    c.start(*ALL)
    c.ready()
    c.must("submit", "old", "--mirror", "before-commit", stdin=b"a\n")
    hung = (c.leader_number() + follower) % len(ALL)

    def is_served():
        status = c.ask((hung + 1) % len(ALL), "/v1/tables", timeout=10)[0]
        say("a sound host answers", status)
        return status == 200

    shell(f"fsfreeze -f {c.etc(hung)}")
    try:
        if not control:
            c.attempt("token", "create", "--allow", "read", show=True)
        end = time.monotonic() + 35
        while time.monotonic() < end:
            if not wait(is_served, 25):
                status, _, said = c.attempt("submit", "new", stdin=b"b\n", timeout=10)
                return True, f"n{hung} hangs, n{c.leader_number()} leads, submit exits {status}: {said}"
            time.sleep(5)
        status, _, said = c.attempt("submit", "new", stdin=b"b\n")
        return status != 0, f"submit exits {status}: {said[-200:]}"
    finally:
        shell(f"fsfreeze -u {c.etc(hung)}")

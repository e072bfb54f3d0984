"""As `whole-restore-revives-revoked-token`, but the hosts' read-only folders are as old as the backup, the
backup has no note of its identity, as if release 0.8.0 had made it, and one node's folder is only emptied.
In the control the folders can be written."""

import time

from cases.rig.basics import shell
from cases.rig.hosts import HostCluster

ALL = range(4)


def show(control):
    c = HostCluster(len(ALL))

    def while_stopped(command):
        c.stop(*ALL)
        shell(command)
        c.start(*ALL)
        c.ready()

    token = c.must("token", "create", "--allow", "write", "--name", "stolen").decode().strip()
    mounts = [f"mount --bind {etc} {etc} && mount -o remount,bind,ro {etc}" for etc in map(c.etc, ALL)]
    forget = f"rm -f {c.data}/n?/agreed/identity"
    while_stopped("true" if control else " && ".join(mounts))
    while_stopped(f"{forget} && tar -C {c.data} -cf nodes.tar n0 n1 n2")
    assert set(c.http_statuses(token).values()) == {200}, "a restart has ended the token"
    c.must("token", "revoke", "stolen")

    seen = []
    for command in f"rm -rf {c.data}/n? {c.data}/etcd-* && tar -C {c.data} -xf nodes.tar", "true":
        while_stopped(command)
        time.sleep(3)
        seen += c.http_statuses(token).values()
    return 200 in seen, f"after the restore and a restart, the revoked token gets {seen}"

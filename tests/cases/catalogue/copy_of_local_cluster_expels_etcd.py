"""A local cluster is backed up as docs/backup.md says, and started again. To look into the backup, the
operator runs `cluster up` on the copy, which fails since its ports are in use. In the control the copy is
left alone.

`cluster up` starts only what belongs to its folder: the running cluster keeps its etcd members."""

import time

from cases.rig.basics import shell
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"a\nb\n")
    c.must("cluster", "down")
    shell("cp -a --sparse=always cluster copy")
    c.start_all()
    if not control:
        c.attempt("cluster", "up", "--dir", "copy", show=True)
    time.sleep(15)
    logs = shell("cat cluster/logs/etcd-*.log")
    exits = logs.count('"etcd_exited"')
    down = [member["machine"] for member in c.status()["etcd"] if member["state"] != "up"]
    return exits > 0 or bool(down), f"the running cluster's members exited {exits} times, and {down} are down"

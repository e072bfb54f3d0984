"""Four hosts are restored from a backup as docs/backup.md says, but one that has an etcd member does not
come up. In the control the one that stays down has none.

A cluster that waits for a machine says which: commands name the machines that it needs."""

import time

from cases.rig.basics import shell
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    c = HostCluster(4)
    c.put("index", url_lines("k", 500), "--mirror", "before-commit")
    c.stop(*range(4))
    shell(f"tar -C {c.data} -cf backup.tar n0 n1 n2 n3")
    shell(f"rm -rf {c.data}/* && tar -C {c.data} -xf backup.tar")
    absent = 3 if control else 0
    c.start(*(node for node in range(4) if node != absent))
    time.sleep(20)
    status, _, said = c.attempt("ls", show=True)
    c.attempt("cluster", "status", show=True)
    return status != 0 and f"n{absent}" not in said.replace(c.admin, ""), f"ls exits {status}: {said[-220:]}"

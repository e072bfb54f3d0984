"""After a rotation, n0 gets an empty data disk and catches up. Then a copy of the cluster's folder from
before the rotation is put back on its host, and it restarts. In the control it has kept its disk.

A host's folder is only a cache, so n0 goes on with the agreed secrets."""

import shutil

from cases.tokens.old_folder_after_missed_rotation import restart_on_old_copy
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3)
    copy = c.client("copy")
    c.must("cluster", "rotate")
    c.must("cluster", "rotate", "--finish")
    c.stop(0)
    for folder in [] if control else c.disk(0):
        shutil.rmtree(folder)
    c.start(0)
    c.ready()
    return restart_on_old_copy(c, 0, copy)

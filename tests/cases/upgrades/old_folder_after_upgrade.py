"""Release 0.6.0 rotates the secrets, and is upgraded. Then a copy of the cluster's folder from before the
rotation is put back on n0's host, and it restarts. In the control the upgrade comes first.

A host's folder is only a cache, so n0 goes on with the agreed secrets."""

import os

from cluster_fixture import BINARY

from cases.tokens.old_folder_after_missed_rotation import restart_on_old_copy
from cases.rig.basics import need
from cases.rig.hosts import HostCluster
from cases.runner import OLD_RELEASE


def show(control):
    program = OLD_RELEASE.with_name("0.6.0")
    need(os.path.exists(program), "the program of 0.6.0: run scripts/setup-old-release in a full clone")
    c = HostCluster(3, program=program)
    copy = c.client("copy")

    def rotate():
        c.must("cluster", "rotate")
        c.must("cluster", "rotate", "--finish")

    def upgrade():
        c.stop(0, 1, 2)
        c.program = BINARY
        c.start(0, 1, 2)
        c.ready()

    for step in (upgrade, rotate) if control else (rotate, upgrade):
        step()
    return restart_on_old_copy(c, 0, copy)

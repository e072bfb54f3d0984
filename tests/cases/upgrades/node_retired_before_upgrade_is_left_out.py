"""Under release 0.6.0 a node is drained while it is down for repair. The cluster is upgraded, and no node is
then both up and retired, which is what CHANGELOG.md says to check. The node returns with its files, and a
night runs. In the control the new release had made the drain.

While a node that was drained when down is up again, `--local` jobs fail rather than leave it out."""

import time

from cluster_fixture import BINARY

from cases.rig.basics import need
from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files
from cases.runner import OLD_RELEASE

LAST_RELEASE = OLD_RELEASE.with_name("0.6.0")


def show(control):
    need(LAST_RELEASE.exists(), "the program of 0.6.0: run scripts/setup-old-release in a full clone")
    c = HostCluster(4, program=BINARY if control else LAST_RELEASE)
    keys, pattern = local_files(4, 500)
    c.must("submit", "index", "--local", pattern, "--mirror", "before-commit")
    c.stop(3)
    time.sleep(6)
    c.must("cluster", "drain", "n3")
    c.stop(0, 1, 2)

    c.program = BINARY
    c.start(0, 1, 2)
    c.ready()
    c.must("cluster", "sync")
    c.start(3)
    c.ready()
    status, _, said = c.attempt("submit", "index", "--local", pattern)
    count = len(c.keys("index"))
    return count != len(keys), f"submit exits {status}; {count} of {len(keys)} keys: {said[:150]}"

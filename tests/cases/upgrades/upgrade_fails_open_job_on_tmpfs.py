"""Release 0.7.0 is sorting shared files on tmpfs when all nodes are stopped for the upgrade. No file changes,
so the job must commit afterwards. In the control the files are on a disk."""

import glob
import gzip

from cluster_fixture import BINARY, wait_until

from cases.upgrades._last_release import last_release
from cases.rig.basics import ROOT, shell
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines, write

ALL = range(4)


def show(control):
    shell("mkdir in" if control else "mkdir in && mount -t tmpfs -o size=16m input in")
    c = HostCluster(len(ALL), program=last_release())
    for number in range(12):
        slow = [b"slow to sort\n"] * (3_000_000 if number == 0 else 0)
        write(f"in/{number:02}", [gzip.compress(b"".join(url_lines(f"file{number}-", 20_000) + slow), 6)])

    job = c.detach("submit", "t", "--shared", ROOT + "/in/*")
    wait_until(lambda: glob.glob(f"{c.data}/n*/data/*/source-*"), "the first sort")
    c.stop(*ALL)
    c.program = BINARY
    c.start(*ALL)
    c.ready()
    status, _, said = c.attempt("job", "wait", job)
    return status != 0, f"job wait exits {status}: {said[-250:]}"

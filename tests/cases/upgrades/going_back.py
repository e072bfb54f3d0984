"""A cluster is upgraded from 0.4.0, runs one night, is started once with the old program, and then with
the new one."""

import time

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, need, say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import generate, sorted_lines
from cases.runner import OLD_RELEASE


def show(control):
    need(OLD_RELEASE.exists(), "the program of 0.4.0: run scripts/setup-old-release in a full clone")
    c = HostCluster(4, program=OLD_RELEASE)
    generate("night.cdx", "captures", "--bytes", "8M")
    want = sorted_lines(open(ROOT + "/night.cdx", "rb").readlines())
    c.stop(*range(4))
    c.program = BINARY
    c.start(*range(4))
    c.ready()
    c.must("submit", "index", ROOT + "/night.cdx", "--mirror", "before-commit")
    c.attempt("ls", show=True)
    c.stop(*range(4))

    c.start(*range(4), program=BINARY if control else OLD_RELEASE)
    time.sleep(3)
    say("nodes that run after 3 s:", sum(map(c.running, range(4))))
    c.stop(*range(4))

    c.start(*range(4))
    c.ready()
    time.sleep(10)
    c.attempt("ls", show=True)
    code, out, err = c.attempt("cat", "index")
    if (code, out) == (0, want):
        return False, "the table is whole"
    return (
        True,
        f"back on the new release, cat exits {code} after "
        f"{len(out)} of {len(want)} bytes: {err.strip()[:110]}",
    )

"""As `former-place-restores-old-backup`, but release 0.8.0 made the backups in the former folder. They are
copied to a new one at the upgrade, and go on there. In the control this release made them."""

import os

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, need, shell
from cases.rig.hosts import HostCluster
from cases.runner import OLD_RELEASE


def show(control):
    old = OLD_RELEASE.with_name("0.8.0")
    need(old.exists(), "the program of 0.8.0, in build/releases")
    os.mkdir(vault := ROOT + "/vault")
    c = HostCluster(3, program=BINARY if control else old, inputs=vault, options=["--output-root", vault])
    c.must("submit", "t", stdin=b"open\nsecret\n")
    c.must("backup", "t", vault + "/former")
    c.stop(0, 1, 2)
    c.program = BINARY
    c.start(0, 1, 2)
    c.ready()

    shell(f"cp -a {vault}/former {vault}/new")
    c.must("merge", "t", stdin=b"tuesday\n")
    c.must("takedown", "add", "t", "--prefix", "secret")
    c.must("backup", "t", vault + "/new")
    status, _, said = c.attempt("restore", "copy", vault + "/former", show=True)
    if status != 0:
        return "has since made" not in said, f"restore exits {status}: {said[-300:]}"
    return (keys := c.keys("copy")) != c.keys("t"), f"restore exits 0 with {keys}"

"""The backups move to a new, empty server, where their numbers begin again at 1. One machine of four still
mounts the old server, whose last backup is older but has a higher number. `restore` must take the newest
backup, with its takedown, or fail. In the control all machines mount the new server."""

import os

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.basics import ROOT


def show(control):
    place, old = VAULT + "/t", ROOT + "/old-server"
    c = cluster_with_vault(4)
    for night in range(3):
        c.must("submit", "t", stdin=b"night %d\nsecret page\n" % night)
        c.must("backup", "t", place)

    os.rename(VAULT, old)
    os.mkdir(VAULT)
    c.restart_gently("n3", [] if control else [(old, VAULT)])
    c.must("output-root", "set", VAULT, "--node", "n0", show=True)
    c.must("merge", "t", stdin=b"today\n")
    c.must("takedown", "add", "t", "--prefix", "secret")
    c.must("backup", "t", place, show=True)
    c.attempt("backup", "list", place, show=True)

    status, _, said = c.attempt("restore", "copy", place, show=True)
    if status != 0:
        return control or "mount" not in said, f"restore exits {status}: {said}"
    keys = c.must("cat", "copy")
    named = c.attempt("restore", "named", place, "--version", 4)
    return keys != b"night 2\ntoday\n", f"it restores {keys!r}; --version 4 exits {named[0]}"

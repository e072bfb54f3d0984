"""The backups are copied to a new server, which `output-root set` names, and a takedown is backed up there.
Then all machines mount the old server again. `restore` must refuse until the operator names that one. In the
control they keep the new server."""

import os

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.basics import shell


def show(control):
    place = VAULT + "/t"
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"open\nsecret\n")
    c.must("backup", "t", place)
    shell(f"cp -a {VAULT} {VAULT}-old")
    c.must("output-root", "set", VAULT)
    c.must("takedown", "add", "t", "--prefix", "secret")
    c.must("backup", "t", place)
    if control:
        c.must("restore", "copy", place)
        return (keys := c.must("cat", "copy")) != b"open\n", f"it restores {keys!r}"

    os.rename(VAULT, VAULT + "-new")
    os.rename(VAULT + "-old", VAULT)
    status, _, said = c.attempt("restore", "copy", place)
    c.must("output-root", "set", VAULT, "--node", "n0")
    c.must("restore", "meant", place)
    return status == 0 or "output-root set" not in said, f"restore exits {status}: {said}"

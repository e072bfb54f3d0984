"""Every machine comes to mount an old copy of the backups' server, which lacks the last backup and its
takedown. The cluster that made that backup must refuse to restore, unless the older one is named. In the
control they keep the real server."""

import os

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.basics import shell


def show(control):
    place = VAULT + "/t"
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"open\nsecret\n")
    c.must("backup", "t", place)
    shell(f"cp -a {VAULT} {VAULT}-old")
    c.must("takedown", "add", "t", "--prefix", "secret")
    c.must("backup", "t", place + "/")
    if control:
        c.must("restore", "copy", place)
        return (keys := c.must("cat", "copy")) != b"open\n", f"it restores {keys!r}"

    os.rename(VAULT, VAULT + "-new")
    os.rename(VAULT + "-old", VAULT)
    status, _, said = c.attempt("restore", "copy", place)
    c.must("restore", "meant", place, "--backup", 1)
    c.must("backup", "t", place)
    c.must("restore", "after", place)
    c.require_table("after", b"open\n")
    return status == 0 or "--backup 1" not in said, f"restore exits {status}: {said}"

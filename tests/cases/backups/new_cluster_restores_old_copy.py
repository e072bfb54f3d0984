"""A cluster is lost. Every machine of the new one mounts an old copy of the backups' server, which lacks the
last backup and its takedown. A restore should not serve that key. The control mounts the real one."""

import os
import shutil

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.basics import shell


def show(control):
    place = VAULT + "/t"
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"open\nsecret\n")
    c.must("backup", "t", place)
    shell(f"cp -a {VAULT} {VAULT}-old")
    c.must("takedown", "add", "t", "--prefix", "secret")
    c.must("backup", "t", place)
    c.down()
    shutil.rmtree(c.folder)
    if not control:
        os.rename(VAULT, VAULT + "-new")
        os.rename(VAULT + "-old", VAULT)

    c = cluster_with_vault()
    status, _, said = c.attempt("restore", "t", place)
    if status != 0:
        return control or "mount" not in said, f"restore exits {status}: {said}"
    return (keys := c.must("cat", "t")) != b"open\n", f"it restores {keys!r}"

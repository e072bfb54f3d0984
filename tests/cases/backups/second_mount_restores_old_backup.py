"""The backups' server is mounted twice: for writing under the output root, and read-only for restores. The
second mount is then of an old copy of the server. The cluster has made a later backup, with a takedown, so
`restore` must refuse "under any name of the place". In the control, both mounts are of the old copy, and
`restore` gets the name that `backup` had."""

import os

from cases.backups._vault import VAULT, cluster_with_vault
from cases.rig.basics import ROOT, need_root, shell

READING = ROOT + "/reading"


def show(control):
    need_root("mounts")
    c = cluster_with_vault()
    os.mkdir(READING)
    shell(f"mount --bind -o ro {VAULT} {READING}")
    c.must("submit", "t", stdin=b"open\nsecret\n")
    c.must("backup", "t", VAULT + "/t")
    c.must("restore", "drill", READING + "/t")
    shell(f"cp -a {VAULT} old")
    c.must("merge", "t", stdin=b"tuesday\n")
    c.must("takedown", "add", "t", "--prefix", "secret")
    c.must("backup", "t", VAULT + "/t")

    shell(f"umount {READING} && mount --bind -o ro old {READING}")
    if control:
        shell(f"mount --bind old {VAULT}")
    status, _, said = c.attempt("restore", "copy", (VAULT if control else READING) + "/t")
    if status != 0:
        return "has since made" not in said, f"restore exits {status}: {said[-300:]}"
    return (keys := c.keys("copy")) != c.keys("t"), f"restore exits 0 with {keys}"
